# The spill index stays on disk, and readers share their buffers

## Problems

Both runs had three servers and their load on 2 cores.

1. 500 apps with a filtered durable subscription each had missed 4 MiB, and returned together. Two of three servers ran out of their 1 GiB of heap after 15 s.
   Each reader kept all its matches of one 4 MiB file. Its deliveries also counted as cached, so the limits for history did not apply to them.
2. 5,000 subscriptions had missed 600,000 messages of 37 bytes. The index in the heap had an entry for each filter and excerpt, and stopped the scan at 500,000.
   So 26 MiB of spill files pinned 446 of 512 MiB, and the server refused sends.

## The index

These were compared by reasoning.

| Option | Verdict |
|---|---|
| A higher limit, or primitive offsets | It only moves the failure. |
| Offsets on disk, and a summary for each filter and file in the heap | It passes that run. But 10,000 filters with a match in each file take 2 MB of heap for each 4 MiB. |
| Nothing in the heap for a pair of filter and file | A reader with a rare filter reads the index of every file: 10,000 readers times 25,000 files for 100 GB. |
| **One bit for each pair** | Chosen. 10,000 filters take 1.2 KB for each file, 0.03% of its size. |

The heap also has each file's last sequences, and each filter's last sequences, total size and the summary of its oldest file. "This cursor has no spilled match" is therefore exact and needs no read, which
the published progress of idle copies relies on. "This file has a match after this cursor" may be a false positive, and costs the read of one page.

A release needs the summary of the filter's next file, so it is now asynchronous, with 256 lookups in one disk task.

**Format.** Decoding an index of 5,000 filters for each lookup would dominate. So a large index has pages of about 64 filters, selected by hash. Sorted pages would need their first keys in the heap, four times the bits.
A file of 0.3.0 is the case with one page, and needs no migration.

An excerpt now ends at 128 messages. With 37 bytes a message it had over 1,000, and each of their readers matched all subjects twice.

## The readers

| Option | Verdict |
|---|---|
| A smaller buffer for each reader | Not a bound: 10,000 readers with one message of 1 MB each take 10 GB. |
| Read the excerpt again in `readBatch`, as the journal's reader does | A rewrite can delete the file between the event and that read, so files would need reference counts. It also reads everything twice. |
| A shared budget without eviction | 64 clients that stop reading would stop all others. |
| **A shared budget, reads in the order of their requests, and eviction after 100 ms without use while others wait** | Chosen. |

Deliveries from spill files now count as history, like other reads from disk. One event carries all consecutive matches of an excerpt, where each message had its own, with its own decompression.

The reader expands its cursor once for each read, and the disk thread drops what that covers. That removed the search for each message, the rest of [time-8](bugs/time-8-spilled-duplicates-stall-server.md).

## Results

Three servers and their load shared 2 cores, in later runs also with other work.

| Run | 0.3.0 | Now |
|---|---|---|
| 500 apps return for 1,000,000 messages of 2 KiB | Two servers crash; 476,429 delivered | All delivered, in 12 and 18 s. From the log, with no spill file: 6 s. |
| 10,000 subscriptions return for 2,000,000 messages, with 512 MiB of heap | Not run | All delivered in 119 s |
| 600,000 small messages of 5,000 offline apps | 446 of 512 MiB pinned, and sends refused | 99 and 102 MiB pinned, and 96 with 400,000 messages |
| Those apps return | Not run | 539,952 delivered after 92 s |

Tests: `SpillMemoryScenarioTest` and `ChunkFileTest`.

## Open

- A start reads the index of every spill file, which the old limit had bounded. That is about 60 bytes for each filter and file.
- A stalled subscriber with views gives up its queued history under memory pressure, and reads it again. For spill files that read fails with `UNAVAILABLE`, and the client attaches again.
- **A crowd returns slowly**: 17,000 msg/s for 10,000 readers of one filter, and 3,000 to 6,500 for 5,000 readers with one small match in each excerpt. In one profile of the latter, 62% of the samples were on the protocol thread,
  most of them polling readers and decoding journal records for those that had left the files. 22% read the files, and 15% matched on the I/O thread. Readers of one filter do not share their reads.
  The first figure includes the time in which the test connects its 10,000 clients one after another: in a profile 12 s after the return of 5,000, the server was still answering hellos and read no spill file.
  A reader that waits for a read is no longer polled in each cycle. That was about 8% of the samples, and the gain was not measured. Another 22% decode journal records, and 30% scan excerpts of 128 messages for one match.
