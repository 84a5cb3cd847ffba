# Subscribers and live latency in a merge

## Problem

[The railway's merge](merge-benchmark.md) had a live p99 of 313 to 479 ms, which nobody had traced, and 3.6 s at a subscriber to everything. A receiver took 3.4 cores for a million msg/s, of which
2.8 were off the protocol thread.

## Where a live message waits

Temporary histograms recorded the age of each live batch of the receivers' site at each stage, from 2 s after the heal. The runs are of `merge --railway --generate` with 16 or 20 million messages on 32 cores.
Each column is one run, and a cell has the p99 in ms at the two receivers.

| Stage | At 1.3 million msg/s | At 1.6 million, after the changes to the poll |
|---|---|---|
| From acceptance to acknowledgement. Its median is the seal interval of 40 ms. | 121, 104 | 159, 132 |
| From the seal to the arrival | 33, 21 | 39, 20 |
| To the delivery record | 160, 144 | 143, 118 |
| To its sync | 169, 168 | 156, 140 |
| **To the subscribers' reader** | **321, 338** | **281, 346** |
| To the client's socket | 326, 344 | 285, 349 |
| Live p99 | 639 | 778 |

The matcher and the sockets add 5 ms. Two stages have the rest.

**The reader fell out of the cache.** In the second run it read 3 and 5% of the batches from disk. Backlog is fetched at least 0.96 s before its delivery, which is more than the cache's 1 GiB from 1.8 million msg/s on.
Reads from disk were limited to 8 MiB in flight and complete once in a cycle, which was slower than the merge. So the reader stayed behind until pacing had slowed the merge.

Our first guess was the limits of one poll, 256 events and 8 MiB, and a journal record that was loaded from disk although it was still decoded in memory. All three were changed, and the second column shows that it was not enough.
The cache now keeps 1.2 s of backlog, and a reader may have a whole window in flight. The stages were not traced again. In the [later runs](merge-benchmark.md#with-backlog-handled-by-answers) a steady merge of 2.6 million msg/s had a p99 of about 260 ms.

**A live batch waits for backlog that the other receiver has delivered first.** Nearly all waits of over 80 ms before delivery were for a missing dependency, for up to 420 ms. One member can be ahead by the
whole lead of the grant, and a saturated protocol thread needs that long to follow.

Collections pause a receiver for about 20 ms, twice a second, and for up to 115 ms on a machine whose memory is touched for the first time.

## A subscriber to everything

It read 0.9 million msg/s, and 69% of its batches came from disk. A merge [ignores its slowest subscribers](nothing-waits-for-the-slowest.md), so this one fell behind, and left the cache. Its live messages
queue behind the backlog in the same subscription. We blamed the 8 MiB of reads in flight, but twice that changed nothing: 0.89 million msg/s, and a p99 of 5.6 s. The client's busiest thread then used 0.68 cores.

## Cores

| Change | Result |
|---|---|
| A cached batch takes one lookup on the protocol thread, in place of six and a slot | Not measured apart |
| No subject summaries while the live matcher is behind, and one read for the lengths of a message | 136 ns a message before, 107 and 119 after |
| A counter for the last literal level of each filter, before the trie | 76 ns, twice |
| The JDK's default inlining, on the old matcher | 84 ns against 106 and 123. The compiler's time [forbids it](compiler-time.md). |
| Huge pages for direct buffers (`glibc.malloc.hugetlb=1`) | 2.95 and 3.11 cores for a million, against 3.30 and 3.15 in a noisier run. Dropped as unproven. |
| That with a young generation of 2 GiB and tenuring after one collection | A third of the pauses, but up to 342 ms. Dropped. |
| ZGC | 0.69 million msg/s, while the hypervisor withheld a sixth of the CPU time. Not repeated. |

The nanoseconds are of a matcher alone, with 33 filters and uncompressed batches that are not in the processor's cache, on a busy machine. In a merge the matcher went from 0.33 to between 0.20 and 0.22 cores for a million,
which includes the batches that it decompresses itself.

**Decompression stays, at 0.35 to 0.4 cores for a million.** One batch in six has a match, and is one zstd block. These layouts of a batch of 112 KiB were measured, with a warm cache:

| Layout | Ratio, JSON | Ratio, feed | Compression, µs | All of it, µs | Up to a random message, µs |
|---|---|---|---|---|---|
| **One block, as now** | 3.73 | 6.94 | 267 | 80 | 73 |
| Blocks of 32 KiB in one frame | 3.71 | 6.87 | 296 | 92 | 56 |
| Blocks of 16 KiB | 3.68 | 6.77 | 312 | 105 | 58 |
| Frames of 32 KiB | 3.58 | 6.34 | 272 | 92 | About 26 for its frame alone, computed |
| Frames of 16 KiB | 3.42 | 5.80 | 289 | 108 | About 15, computed |

Blocks would save a filtered subscriber 30%, and cost each subscriber to everything 15%. Frames would save two thirds, or 0.25 cores for a million, for 4 to 9% more bytes on every link and disk. Links
limit a real merge before cores do, so neither was built into the server.

Peer I/O is near its floor on this machine. Of its time, 45% is `recvfrom`, nearly all in the kernel's copy, and 15% the checksum.

## Power failures

A preloaded library copies each file at the start of its sync, and each directory's entries likewise. After a kill, the test restores all or a random half of the unsynced sectors, and the old or the new entries.
Recording at the sync needs no hook for writes, so it also covers direct I/O and calls that bypass the preloaded symbols. It does not produce an order of renames that lies between the two.

30 failures of one receiver, of its site, or of all servers dropped 15,143 sectors. No log was damaged, no count of delivered messages fell, and the subscriber got every stored message once.
With 2 failures, the test detects a bulk write without its sync. It missed a missing sync of the directory in its one such run.

## Open

- What limits a subscriber to everything behind the cache is not known. It also waited 803 times for a journal record from disk.
- The lead of the grant is not bounded by the time that live batches wait for it.
