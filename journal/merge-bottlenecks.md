# What bounded a merge at 2.5 million msg/s

## Problem

After [backlog by answers](backlog-by-answers.md), `bin/benchmark merge --railway` reached 1.6 million msg/s, and 2.6 million in a long run. We took the receiver's protocol thread for the
only limit. To separate the data path from pacing, the runs before the last table have `--set pacedMerges=false --generate` and 50 to 60 million messages, on 32 AMD EPYC cores. Profiles are by async-profiler.

**The limit** is about 5 million msg/s, from a chain of three processes that only read, check, relay and write the bytes. At 4 million a receiver takes 2.3 GB/s in 67,000 batches.

## Four limits, of which one was the protocol thread

| Limit | How it showed | Change |
|---|---|---|
| A relay's answers in one cycle were bounded by 4 ms of their rate. With cycles of over 4 ms the rate decayed to about one answer in a cycle. | 1.2 to 1.9 times the backlog crossed the wide area, since the other receiver's requests were late. Live p99 was 1.6 to 4.2 s. We found the cause by reading the code. | The bound also covers the time since the previous cycle. Afterwards 1.00 to 1.03 times crossed. |
| The protocol thread took 18 µs for a batch, a third of it for each answer and each stream's turn in a cycle. | A flat profile, in which the delivery rule and the marks had 14% | See below. It takes 14 to 15 µs. |
| Backlog that exceeded its stream's share of the log waited at the gate. From there each batch went alone to the main segments, and so did all that arrived behind it. | Two of five runs fell to 2.0 and 2.2 million and stayed there. Main segments count in full in the cache, so the subscribers' reader left it, and its reads took another 32% of the protocol thread. | Such backlog stays in the fetch's buffer. The cache of decoded journal records covers 1 s in place of 65 ms. |
| The window of a link had a maximum of 256 MiB. | A steady 3.1 million msg/s. Temporary counters showed the window at its maximum, with free space, a short write queue and no stream at its share. | 1 GiB. The memory for backlog bounds it. |

For the last one we first suspected cleaning, the shares of the log and the four bulk writes of 8 MiB. The status had named the disk, because that reason also covers the wait for a second copy, and one stream that waits for it decides the sample.
The writes now have up to 32 MiB, which alone gained nothing that we could measure.

## The protocol thread

Percent of its samples. The first column is from 6 cores with `timeScale` 6, and the others are from 32 cores. In the last, the hypervisor withheld a tenth of the CPU time. The changes of one column were measured only together, so these shares are all that we know of each by itself.

| | Before | Claims and matcher | All | Change |
|---|---|---|---|---|
| Producer marks, with those that a checkpoint lowers | 13 | 6.7 | 3.3 | A checkpoint lowers its own copies of [claimed marks](backlog-by-answers.md#design), on its thread. An answer has up to 3 MB, and so a whole piece, in place of 1 MB. |
| Relay of batches that were already in the log | 1.1 | 5.3 | Under 0.7 | A slice of the cached answer, with no lookup of a batch |
| Delivery rule | 3.8 | 5.3 | 5.6 | |
| Delivery records | 4.6 | 6.8 | 7.2 | |
| Ledger, history floor and checkpoints | 10 | 10 | 12 | |
| Planning of requests | 4.2 | 9.0 | 9.9 | |
| Subscribers' reader | 8.6 | 9.8 | 10 | |
| Ticks | 6.1 | 8.3 | 12 | |
| Frames, disk completions and sockets | 21 | 25 | 24 | |

A cycle may deliver 32,768 runs in place of 16,384. In one run each, the thread took 0.24 against 0.28 cores for a million.

## Other threads

| Change | Gain |
|---|---|
| The live matcher no longer waits for its decompressions at the end of each turn | 0.21 cores for a million before, and 0.14 to 0.18 after. The decompressors take that work, so it frees a serial thread and saves no core. |
| No checkpoint for each closed segment while bulk segments are written | From 0.13 to 0.11 cores for a million, which is within the spread |
| A checkpoint caches its index blocks without reading them back, and cleaning reads no journal blocks | They had been 10% and 12% of a receiver's allocation. The time was not measured apart. |

## Tried without a gain

| Experiment | Result |
|---|---|
| The JDK's default depth of inlining | 0.31 against 0.32 cores for a million on the protocol thread, and twice the compilers' time |
| Compact object headers with a young generation of 1.5 GiB | A third of the pauses, of the same total of 1.0 s, and up to 143 ms in place of 35 |
| A nice value of -15 for the receivers' protocol threads | Their wait for a core fell from 0.22 to 0.04. The rate was 2.40 against 2.16 million, and later 2.19 against 2.68. Other limits were in the way in both runs, so this proves nothing. |
| A log of 16 GiB | 1.76 against 1.89 million, since tmpfs then touches new memory for longer |
| The whole benchmark on 6 cores, as a local model | 0.1 to 0.2 million msg/s, and a profile of ticks. With `--set timeScale=6 --rate 200 --sources-per-site 2` its costs for a message are near those on 32 cores. |

## Whole merges, with pacing

One machine ran f3da2012, which also has [one rate for a view](one-rate-for-a-view.md), alternately with 0.3.0 (68df92db). Its three runs gave 1.70, 2.56 and 2.63 million msg/s at a live p99 of 692, 385 and 287 ms, and the long one 3.39 million at 317 ms. TLS gave 2.08 million, and a disk 1.94.
**The goals of 4 million msg/s, 250 ms and one core are missed.**
Receivers were not timed apart. The figures of threads are of the first.

| | 40 million stored | | | 200 million generated | 0.3.0, 40 million stored |
|---|---|---|---|---|---|
| Seconds | 23.6 | 15.6 | 15.2 | 59.0 | 54.2, 49.1, 50.2 |
| Times the limit of 5 million msg/s | 3.0 | 2.0 | 1.9 | 1.5 | 6.8, 6.1, 6.3 |
| Thousand msg/s in the median second | 1,390 | 2,910 | 3,240 | 3,520 | |
| Seconds of waiting for the protocol thread | 7.6 | 8.0 | 10.7 | 45.8 | |
| For the rate or a grant | 10.1 | 4.5 | 2.4 | 6.8 | |
| For the disk or a second copy | 3.4 | 2.7 | 1.6 | 6.1 | |
| Protocol thread on a core | 0.51 | 0.61 | 0.61 | 0.63 | 0.70 to 0.74 |
| That thread waiting for a core | 0.13 | 0.22 | 0.23 | 0.28 | |
| Seconds of collector pauses, at the server with the most | 1.4 | 0.9 | 1.0 | 2.7 | 1.6 to 1.7 |
| **Cores for a million msg/s** | 3.28 | 2.34 | 2.28 | 2.01 | 4.4 to 4.7 |
| Peer sockets | 1.06 | 0.72 | 0.68 | 0.63 | 0.73 to 0.81 |
| Matcher and decompression | 0.64 | 0.56 | 0.57 | 0.62 | 1.0 to 1.2 |
| Bulk writes and checkpoints | 0.63 | 0.34 | 0.31 | 0.27 | |
| Protocol thread | 0.30 | 0.24 | 0.23 | 0.19 | 0.90 to 0.95 |

## What stood in the way

- **The protocol thread is full at 3.6 million msg/s, although it runs for only 63% of the time.** It waits for a core for 28%, and for the collector for about 4%. At 11 µs for a batch, a core of its own would allow about 5 million.
  The receiver uses 6.8 cores, and 5.7 of its threads wait for one at any time.
- **The first 3 s deliver about 1 million messages,** in place of 10 million: connecting, finding holders, the slow start of the link's window, and compilation. So 40 million messages would need a steady 5.6 million msg/s.
- **A new virtual machine touches memory slowly.** Each receiver first fills a log of 4 GiB on tmpfs, a cache and a heap. That run spent over half of a receiver's time in the kernel.
- **One core for a million** is less than the sockets, the write and the filtered subscribers' decompression take together, which is 1.3.

## The last measurements

**All three goals are still missed, and no change since f3da2012 raised the rate measurably.** These runs had AMD EPYC cores of Zen 3. The processor of the runs above was not recorded, so their 3.39 million is not comparable.
[The manual](../docs/merges.md#without-a-cap) has all runs. The build had the shorter seal interval that is described below, and that was removed afterwards. Both receivers ended within 0.2 s of each other, so there is no tail.

| First receiver | 40 million stored | | | 150 million generated | | | A billion, 9 own cores | 0.3.0, 40 million |
|---|---|---|---|---|---|---|---|---|
| Seconds | 16.2 | 15.2 | 17.5 | 52.2 | 47.9 | 50.2 | 291.9 | 51.3, 51.2, 50.6 |
| Times the limit of 5 million msg/s | 2.0 | 1.9 | 2.2 | 1.7 | 1.6 | 1.7 | 1.5 | 6.4, 6.4, 6.3 |
| Seconds to 80% of the median rate | 3.4 | 2.9 | 4.8 | 3.7 | 4.3 | 3.7 | 3.6 | 3.7, 4.3, 3.1 |
| Live p50, ms | 47 | 46 | 45 | 125 | 123 | 126 | 98 | 133, 122, 123 |
| Seconds of waiting for the protocol thread | 10.1 | 9.9 | 8.6 | 42.6 | 34.5 | 37.0 | 208.8 | |
| For the rate or a grant | 4.5 | 3.0 | 8.1 | 7.7 | 10.8 | 11.1 | 67.1 | |
| For the disk or a second copy | 1.1 | 1.3 | 0.8 | 2.0 | 2.2 | 2.1 | 14.6 | |
| Protocol thread on a core | 0.63 | 0.63 | 0.64 | 0.62 | 0.64 | 0.63 | 0.78 | 0.70 to 0.74 |
| That thread waiting for a core | 0.21 | 0.22 | 0.18 | 0.30 | 0.26 | 0.27 | 0.12 | |
| Seconds of collector pauses | 0.8 | 0.7 | 0.7 | 2.3 | 2.1 | 2.2 | 11.6 | 1.5 to 1.6 |
| **Cores** | 5.9 | 6.0 | 5.4 | 6.1 | 6.4 | 6.1 | 7.3 | 3.5 to 3.6 |
| Peer sockets | 1.7 | 1.8 | 1.6 | 2.0 | 2.1 | 1.9 | 2.5 | 0.6 |
| Matcher and decompression | 1.5 | 1.4 | 1.3 | 1.7 | 1.7 | 1.7 | 2.0 | 0.8 to 0.9 |
| Bulk writes and checkpoints | 0.8 | 0.8 | 0.7 | 0.8 | 0.9 | 0.8 | 1.0 | |
| Cores of all processes, of 32 | 23 | 24 | 22 | 24 | 26 | 24 | 27 | 14 to 15 |

### Experiments

Each is one run of 60 or 70 million generated messages, and equal runs differ by about 5%. The two groups had different machines, and the runs with a star lost over 50 s of CPU time to the hypervisor.

| Experiment | Million msg/s | Live p99, ms | Verdict |
|---|---|---|---|
| None | 2.23* | 367 | |
| Each receiver on 9 cores of its own | 2.82 | 311 | Now `--receiver-cores`. It is no default, so that figures stay comparable. |
| The protocol thread at nice -15, or pinned to a core | 2.21; 1.93 | 459; 338 | Invalid: the disk threads that it starts inherit both. |
| That nice value, with a seal interval of 10 ms in place of 40 | 2.43 | 426 | The median latency fell from 72 to 56 ms. |
| None, second machine | 2.70* | 371 | |
| 9 own cores, as in all further rows | 2.68* | 274 | |
| Nice -10 for the protocol thread alone | 3.06 | 245 | Not kept. Its median second was only about 3% above that of the billion. Admission takes this thread's queue as its sign of busy cores, which a priority would hide. |
| 16,384 runs in a cycle, and half the tolerated delivery lag | 2.81 | 274 | No gain at p99 |
| The JDK's inlining and a young generation of 2 GiB | 2.73 | 365 | Pauses fell from 0.9 to 0.4 s, and the ramp was slower. Over 150 million messages: 3.30 against 3.17 million. |

| Change | Gain by itself | Kept |
|---|---|---|
| Backlog does not count for the seal interval (de7a06d3) | About 16 ms of the median latency, judging by the row above, and nothing visible at p99 | No. In `unequalLinksOfOneSiteDelayNothingBetweenTheOthers` a third of the live messages of one interval were then over 1 s late. The cause was not traced. |
| One method handle writes all components of a record (7519cbb2) | About 120 of 400 ns for a batch in a microbenchmark, which is 1% of the thread, for 20 ms more at a start | No |
| An index reuses its encoder, and message ids are resolved by a cursor | Those sites had about 12% and 3% of a receiver's allocation of 450 bytes a message. Not timed. | Yes |
| The status counts held messages without reading their headers | That had been 1.5% of the protocol thread. Not timed again. | Yes |

## What stands in the way

- **The protocol thread takes 12 to 14 µs for a batch, and 4 million msg/s allow 15 on a core that it never has to wait for.** Its profile is flat, and no method has over 4%: delivery 22%, ticks 12%, ledger and cleaning 10%, disk completions 10%, the subscribers' reader 8%.
  We estimate 1 to 4% for each further change that we found, such as encoding the delivery record on the disk's thread, or prefetching headers.
- **The machine is nearly full too.** All processes take 27 of its 32 virtual cores at 3.4 million msg/s, so 4 million would need about all. Its kernel is started with `sched_vcpu_pack=15`, which by its name packs threads onto few cores.
  That would explain why 5 threads of a receiver wait while 8 cores are idle. We did not test it.
- **The ramp costs about 2.7 s, so 40 million messages would need a steady 5.5 million msg/s.** In a trace, the streams were known 0.3 s after the heal, and the first batches arrived at 0.9 s. The link's window then doubled in each round trip, up to the initial lead of 32 MiB at 1.5 s.
  From there the lead follows the merge's rate, which follows delivery, and that loop doubled only every 340 ms. A larger initial lead might save 0.5 s. It was not tried, since bursts of the transfer delay live traffic in large views, and real merges take minutes.
- **One core for a million** is about what the kernel's copies, the checksum and zstd take by themselves. They have 14, 6 and 26% of a receiver's samples outside the protocol thread.
- **Live p99** is about 220 ms in a steady merge on own cores, and 300 ms on shared ones. The ramp and the end of a merge are worse.
- **A subscriber to everything is bound by its listener thread,** which takes about 0.6 µs to read and check a message that another core has decompressed. That allows 1.7 million msg/s on a free core, and it reached 1.0 to 1.2. Its client takes 5 cores for a million, half of them in zstd.
  So only pacing keeps it live: alone at its server it had a p99 of 485 ms, and beside 32 faster subscribers, for which [pacing ignores it](nothing-waits-for-the-slowest.md), 5.4 s.

## Open

1. Live p99 was 860 ms where the merge of a billion ended. The other side's live messages of 5 minutes then arrive at once, and all match one subscriber. That cause is a guess.
2. With a log of 16 GiB, a step of the history floor read index blocks on the protocol thread, for 4% of its time on tmpfs. On a disk that would block it.
3. On a disk, backlog waited for its grant for 16 of 23 s. The other receiver's disk is the likely cause.
4. The billion was not repeated on shared cores, nor a merge with 50,000 live msg/s.
