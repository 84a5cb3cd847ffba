# The bulk path

## Problem

A merge levelled off at 0.5 to 1.4 million msg/s, against a hardware limit of about 5 million. Backlog and live traffic shared one
segment, one writer thread and one sync, so a live commit waited behind all queued backlog. The sender ran one disk task, opened one file
and sent one frame for each batch of 33 KB. A delivered run took three lookups in boxed maps.

## Design

[The format](../docs/disk-format.md#bulk-segments) describes bulk segments. Three designs were considered, and only the last was built.

| Design | Why not |
|---|---|
| A second chain of segments with its own durable position | Every user of the log would need to know which position it waits for. Delivery, checkpoints and custody all rely on one order. |
| One file for each write | 270 files a second, and no reuse of freed files |
| **Sync first, then commit by a record in the main segment** | Chosen. A batch is not in the log until its commit record is appended, so the log is still one sequence that is durable in order. |

With the last, nothing outside `core.log` knows of bulk segments. They are ordinary segments with no journal records, as compacted ones
already were. Recovery reads the range that each commit record adds. The price is one more sync before backlog counts as received.

- **Space.** An open segment cannot be freed, and the reserve of a full log allows for only one. So with fewer than four free segments the bulk
  segments close and backlog takes the main path. That also covers a full file system, and the time until the manifest has version 2.
- **No spares.** A file grows inside the write that needs it. The one thread that preallocates main segments would limit tmpfs.
- **Lost commit records.** One bad sector of a main segment could hide many MiB. After such damage, recovery keeps the intact batches above
  each committed offset. That can also bring back a freed file that waits for reuse, which cleaning then frees again.

The bytes need no new threads. A frame carries many batches as separate buffers, an I/O thread verifies them and decodes their headers,
and a relay sends the same buffers on.

## The log alone

`LogBenchmark DIRECTORY backlog`: batches of 32 KiB with 64 MiB in flight, and a 2 KiB commit beside them. Six cores of a busy
machine, one run of each, except two of the main segments.

| | MB/s, new files | MB/s, reused files | Commit p50 / p99 with reused files, ms |
|---|---|---|---|
| tmpfs, main segments | 2,298; 2,231 | 5,390; 4,240 | 12 / 17; 16 / 19 |
| tmpfs, bulk | 5,004 | 6,611 | 3.8 / 12 |
| tmpfs, bulk, direct | 3,688 | 5,370 | 3.7 / 13 |
| ext4, main segments | 485; 1,571 | 2,674; 2,369 | 25 / 33; 28 / 45 |
| ext4, bulk, buffered | 2,037 | 3,135 | 9.0 / 22 |
| ext4, bulk, direct | 2,368 | 3,044 | 7.7 / 18 |

The benchmark polls a commit only between its own appends, which adds a few milliseconds to each.
On ext4 the writer threads took 0.27 CPU seconds for each GB with direct I/O, and 0.40 without. We had expected far less: nearly half
is the copy into the aligned buffer, which record headers between the batches make necessary. On tmpfs that copy is pure loss, so tmpfs stays buffered.

## The protocol thread

It became the limit. The profiles used batches of 60 messages of 200 bytes, with that thread alone on a core of a busy machine, where a
read from memory took 212 ns. Nearly all of its time is cache misses, so the profile is flat.

| Change | Effect |
|---|---|
| Marks in one array with open addressing and a dirty bitmap, with no object for a run | 130 ns for a run, far more than the 22 ns of a warm cache |
| That with a pass that prefetches the slots | About 100 ns |
| A dense array behind a hash index, with no prefetch | About 100 ns: a mispredicted probe serializes the misses |
| **Dense, with one loop for the slots and one for the entries** | About 50 ns. Kept. |
| Loading the header's cache lines first | Nothing. Dropped. |
| Runs kept only in their encoding | A cached header takes about 2 KB instead of 3.9 KB |
| Index entries in arrays, a lookup hint, an index of the cached batches, a cache of stream states | Not measured apart |
| The JDK's default inlining | Nothing on this thread within 35 s, and nearly three times the compiler's time. Dropped. |

Two problems showed only in whole merges.

- **Subscribers read all backlog again from disk** (0.4 cores for each million msg/s). It waited for its grant for longer than the FIFO cache
  held it, so every read missed. Bulk batches now count half in the cache, and the fetcher bounds its lead by that size.
- **Receive buffers were faulted in again and again,** which was a quarter to a third of the I/O threads' time. We first blamed Netty's arena for each thread,
  but one shared arena changed nothing. It frees each empty chunk, and the backlog in memory swings by hundreds of MB. `FramePool` keeps the buffers for 2 to 4 s.

The simulator found two defects.

- A freed segment whose file was missing was renamed for reuse, which stopped the server in 8% of the seeds with disk faults.
- Queued backlog counted against the free space, but not as pinned. A server took a whole queue of custody beyond its limit, and then could not catch up.

## Whole merges

`bin/benchmark merge --railway --generate --messages 30000000` on 32 cores with tmpfs, with range fetch. **The goal of 4 million msg/s on one core for each million is missed.**

| | Million msg/s | Steady seconds | Live p99, ms | Receiver's cores for each million |
|---|---|---|---|---|
| Release 0.3.0, with 12 million stored messages | 0.45 to 0.66 | | 334 to 422 | 5.4 to 7.1 |
| With the bulk path. The first run was also the machine's first. | 1.12, 1.58 | 1.6 to 2.0 | 598, 363 | 4.1, 2.9 |
| With four times the backlog work in a cycle | 1.55, 1.63, 1.49 | 1.5 to 2.1 | 324, 401, 393 | 2.8, 2.8, 2.9 |
| An earlier commit, with 50 million messages, no filtered subscribers and no pacing | 1.71 | | 397 | 2.1 |

The first 2 s after the heal deliver nothing. The protocol thread is then busy all the time, and takes about 30 µs for a batch, live traffic included. The goal allows 15 µs.

| Receiver's threads | Cores for each million msg/s | Limit |
|---|---|---|
| Protocol | 0.56 | 0.25, or it is the bottleneck |
| Peer I/O, with the relay and live traffic | 0.64 | 0.34 to 0.40, with the write |
| Bulk writes to tmpfs | 0.22 | |
| Checkpoints | 0.12 | |
| Subscribers: matching, decompression, sockets | 0.85 | |
| Collector and compiler | 0.30 | |

A source's node, generator and peer I/O threads took about 0.7 cores in all, of which 0.4 to 0.45 is the protocol thread with its live traffic. Its disk reads were not measured at this rate.

[One answer at a time](backlog-by-answers.md) continues this work, and has the open items of the protocol thread.

## Open

1. The first touch of the cache and the receive window takes about 1 s of the I/O threads at the start of a merge. Huge pages for direct buffers were not tried.
2. On a real disk only a small merge has run. With direct writes, a subscriber that is behind the cache reads from the device, through four threads.
