# What bounded a merge at 2.5 million msg/s

## Problem

After [backlog by answers](backlog-by-answers.md), `bin/benchmark merge --railway` reached 1.6 million msg/s, and 2.6 million in a long run. We took the receiver's protocol thread for the
only limit. To separate the data path from pacing, the runs here have `--set pacedMerges=false --generate` and 50 to 60 million messages, on 32 AMD EPYC cores. Profiles are by async-profiler.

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

Percent of its samples. The first column is from the local machine, and the others are from 32 cores. The changes of one column were measured only together, so these shares are all that we know of each by itself.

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
| A log of 16 GiB | 1.76 against 1.89 million, since tmpfs then touches new memory for longer |
| The whole benchmark on 6 cores, as a local model | 0.1 to 0.2 million msg/s, and a profile of ticks. With `--set timeScale=6 --rate 200 --sources-per-site 2` its costs for a message are near those on 32 cores. |
