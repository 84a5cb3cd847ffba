# Log writes: buffered or direct, new or reused files

## Problem

Every server syncs every byte, so the log must reach the disk's synced bandwidth, and a small commit must cost little
more than one `fdatasync`. It must also find a full disk before it accepts data, since a failed write stops the server.

## Design

- Batches go to the kernel from their own buffers in a gathering write. A record header copies the batch's header
  checksum, so the log never reads a body. Buffers below 2 KiB and heap buffers are joined in one staging buffer.
- A group below 256 KiB is written and synced by one task. A larger one is written while the previous one syncs.
- Files are allocated with `posix_fallocate` through the foreign function API. Filling them with zeros would write each
  byte twice until the budget is first full, and the JDK reports `ENOSPC` only as localized text.
- Freed files are renamed and overwritten.
- Padding each commit to 4 KiB would suit direct I/O, but a lone 100-byte message causes several commits and would take
  several blocks of the budget. Direct I/O rewrites the last partial block instead.

Staging and pipelining were not measured by themselves, and zero-filling and padding were not built.

## Numbers

`LogBenchmark write`: 128 KiB batches, 2 GiB budget, 1.5 GiB a phase, with checkpoints and freeing. The 32-core machine
was shared with other work: the load average was 95 to 160 in run 1, and 67 to 76 in run 2. Both runs preceded the small
first segments described below. MB/s, run 1 / run 2:

| | ext4 | tmpfs |
|---|---|---|
| Plain 8 MiB write and `fdatasync`, new file | 82 / 216 | 103 / 1,563 |
| The same, overwriting | 950 / 2,737 | 198 / 3,653 |
| Buffered, new files | 625 / 1,588 | 112 / 1,426 |
| Buffered, reused files | 1,655 / 2,383 | 251 / 2,771 |
| Direct, new files | 744 / 1,159 | 224 / 1,950 |
| Direct, reused files | 975 / 1,416 | 371 / 3,694 |

A 2 KiB commit on ext4, p50 and p99 in µs:

| | Run 1 | Run 2 |
|---|---|---|
| Buffered, new files | 1,561 and 45,503 | 550 and 1,579 |
| Buffered, reused files | 359 and 4,237 | 364 and 1,125 |
| Direct, new files | 763 and 7,151 | 395 and 667 |
| Direct, reused files | 249 and 1,426 | 357 and 1,051 |

The runs differ by up to 18 times, so only orderings that hold in both mean anything:

- Reuse wins everywhere, by 1.2 to 2.6 times.
- On ext4 with reused files, the state of a long-running server, buffered writes 1.7 times as much as direct. We had
  expected the reverse. A likely cause, not tested, is that the direct path copies and then waits with one write in
  flight. Direct has the lower p99 in all four pairs.
- Buffered reached 174% and 87% of the plain overwrite on ext4. Whether it meets the goal of 90% needs a quiet machine.
- Direct was faster on tmpfs, where it should make no difference to the kernel. It ran second, with compiled code and
  touched memory; we did not separate those effects.

Buffered is the default, also because a peer that lags a little is then served from the page cache.

## What failed

Segments first had their full size from the start. At a 64 GiB budget that is 512 MiB for an empty log with its spare,
and a local cluster of 322 servers filled the disk. Segments now start at 8 MiB and double, so an empty log has 24 MiB.

## In a cluster

Direct writes save about 15% of a server's CPU time at 150,000 msg/s, on [48](cpu-on-machines.md) and on [88 machines](admission-on-machines.md#direct-writes). They did not make a merge
faster there (172,000 against 165,000 msg/s), nor [on one disk](held-backlog-reads.md#on-a-disk), where live p99 was about 2 s in two of three runs against at most 1.03 s. Held backlog that
leaves the batch cache must then come from the device. Neither mode wins both, and buffered stays the default because merges have the smaller margin. The two were not compared on 320 machines.
