# What grows while a server is absent

**Problem.** Nothing becomes stable during an absence, so no stream leaves memory. `LongAbsenceScenarioTest` showed 1.1 KB more heap for
each stream. The first soak (`bin/fault-runs soak --duration 6m`) showed where streams come from: 81 new ones with 19 restarts. Most were
side streams, one for each split in which a migrating client was held.

## Where a stream's bytes are

`HeapEstimator`, by the last field on the path, at 966 streams:

| Holder | Bytes | Why it lasts |
|---|---|---|
| `StreamState`, its opening frontier and its sets | 510 | Eviction needs a stable and trimmed stream |
| Segment summaries and their range index | about 250 | The log keeps the stream's batches, as history or in custody |
| `SpaceLedger` | 170 | The need of those batches can still change |
| Range sets of custody and its audit | 115 | A partner's restart must check each range again |
| `CustodyInventory`, `CustodyConfirmation` | 95 | One prefix for each stream |

## Options

| Option | Verdict |
|---|---|
| Archive idle streams that are not stable | Not built. It removes at most 70%, so the heap still grows linearly. The audit and each checkpoint would read the archive for every range in custody. |
| Page all five holders | Not built. Only this makes the heap flat. It needs an index from stream to segment on disk, and an audit that iterates over the archive. |
| Continue a stream after a restart | Unsafe: a clone or an old disk would be a second writer. |
| Reuse a side stream once it is delivered | Chosen. Cuts and migrations then add no stream: 24 new ones with 17 restarts in 5 minutes. |

A reused stream adds no blocker, since the sequencer has delivered all of it. Its writer's dependencies are compacted fully at each reuse,
because an idle writer misses whole generations of streams, and the usual compaction follows only one opening frontier.

**The heap is therefore still not flat.** It grows with the restarts of sequencers. The soak's check of streams was first "flat", and failed
with 37 against 36 after the change. It now allows two streams for each restart, which the code before the change exceeds with four.

## Results

The soak of 60 minutes, on cores shared with other work, passed: 185 restarts, 1,856 views and 3,267 migrations, of which 940 were held. 703 MiB of payload
passed through budgets of 438 MiB.

| Minute | 5 | 15 | 30 | 45 | 60 |
|---|---|---|---|---|---|
| Live heap, MiB | 28.0 | 36.7 | 48.7 | 49.2 | 49.4 |
| Streams in memory | 21 | 42 | 99 | 157 | 219 |
| Longest token, entries | 7 | 7 | 9 | 9 | 8 |
| p99 of the 5 minutes before, ms | 91 | 223 | 69 | 72 | 121 |

The heap levels off when the log is full. The absent server delivered all 365,301 messages 78.5 s after its start.

Eight simulated hours with a restart every 10 s: the mean cycle stayed at 133 µs and the longest at 16 to 19 ms. The heap grew from 1.7 MB
after one hour to 4.6 MB at 2,886 streams, and the absent server caught up in 44 s. Two days would be 17,000 streams and about 21 MB.

The two days were never run because `SpaceOracle` recounted a whole log every 110 ms, which is quadratic. With one recount a minute, eight hours
take 23 minutes of CPU time. A later attempt at two days was stopped after 40 minutes on shared cores, in its second period of six hours: most stack samples were in
restarts and in parsing batch headers. The first period had 2,166 streams, a mean cycle of 133 µs and 3.8 MB.
