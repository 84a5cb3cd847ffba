# Log recovery and indexes

## Torn tail or damage

After a power failure any subset of the unsynced sectors may be present, so valid records can follow an invalid one
although nothing synced was lost. Truncating at the first bad record would silently drop acknowledged data after a
bit flip. Treating every bad record as damage would raise an alarm at each power failure.

| Option | Verdict |
|---|---|
| Keep the synced offset in a separate file or block | A second write location in each commit |
| Each record states the synced offset | Chosen: free under load, but silent about the last group |
| Also sync a marker after each commit | Doubles the syncs of an idle log |
| Write the marker later and do not sync it | Chosen for the last group, first after 5 ms and then after 50 ms. A power failure may lose it. |

The marker decides only whether damage is reported. Without it the log ends before the damaged record, which is the state of an old
backup: a sequencer forgets a restarted server's copies, its lower stability report replaces the higher one, and the header still names it as a
custodian. `BadDiskScenarioTest` kills a custodian at the acknowledgement, damages that batch, and later destroys the other custodian; a
third server still gets the message. So the longer delay loses nothing.

A segment is synced through its seal before the next is written. That costs one pipeline stall for each segment and
leaves one file that can be torn.

Starting a new segment at each restart would avoid stale records after the tear, but needs space just when the disk may
be full. Recovery erases their headers instead, after it has synced an `END` record, since those headers may be the only
evidence that earlier damage was in synced data.

## Indexes and the manifest

One index of all batches in memory grows with the log. A footer in each segment is lost with the segment. So each
segment has an index file, which also copies its journal records, and one manifest holds the summaries. Rewriting the
manifest whole makes checkpoints, compactions and merges atomic in the same way. Its cost grows with the segment count,
and was not measured at terabytes; an append-only manifest is the next step if it shows. Edits that arrive during a
write share the next one.

`LogBenchmark restart`, tmpfs, 160-byte batches of one stream, a 4 MiB index cache, one run at a load average above 95.
The smaller log ran first, with a cold JVM.

| Batches | Restart | Records replayed | Heap | Sequential `findBatch` |
|---|---|---|---|---|
| 1 million | 416 ms | 16,960 | 5 MiB | 1,029 ns |
| 10 million | 156 ms | 38,528 | 7 MiB | 506 ns |

## Producer marks

A new producer is absent from every run, so without a filter each costs a block read in each run. Runs therefore have
Bloom filters, capped at 4 MiB so that the false positive rate grows and not the heap. `LogBenchmark marks`, same
conditions: 3.7 to 4.3 µs for each new producer including waiting for checkpoints, and 12 MiB of heap at 1 million
producers, 21 MiB at 5 million.

## Can the tests fail?

The crash model passed its first 300 seeds, which proved little, so seven rules were removed one at a time.

| Removed rule | First version, 100 seeds | Now |
|---|---|---|
| The salt includes the segment id | seed 0 | seed 0 |
| A checkpoint waits for its position to be durable | seed 1 | seed 1 |
| Recovery syncs what it replayed | seed 10 | seed 5 |
| The directory is synced before the manifest's rename | seed 90 | seed 2 |
| A seal is synced before the next segment is written | not caught | seed 2 |
| Torn record headers are erased | not caught | `TornTailTest` |
| A record header binds its batch's checksum | not caught | `TornTailTest` |

The first model's commits were too small to expose the pipelined path. It now also crashes during large bursts, and
passes 1,000 seeds.
