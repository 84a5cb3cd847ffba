# Backlog one answer at a time

## Problem

After [the bulk path](bulk-path.md) the receiver's protocol thread was full at about 1.65 million msg/s. It took about 30 µs for a batch of 60 messages, and 4 million msg/s allow 15.
The profile was flat: a dozen parts each read the same cold header, or looked the batch up in an index of their own.

## Design

An answer of the range fetch has about 28 consecutive batches of one stream. `Batches` makes it the unit of the buffer, the relay, admission, the bulk write, the cache and the index of the tail.
The I/O thread, whose cache has the headers, copies positions and lengths to arrays, and joins dependencies, custodians and producer runs. A slice takes constant time, and one reference count covers a frame.
The core is still one deterministic thread, and no format has changed.

| Part | Options | Choice |
|---|---|---|
| Admission | A flag for answers whose headers are all alike, or a test of the log | The log. Far from its limit no header changes the decision. Near it each batch takes the old path. |
| Order of delivery | A whole answer at once | Not possible, since a batch depends on the batches of all other streams from two rounds before. |
| Producer marks | A second thread | Not built. Admission of live runs reads marks synchronously, and the delivery record needs the duplicates. |
| | Predict that the next producer is the next entry | Not built. It would suit only the benchmark, whose producers take turns. |
| | One loop over a decoded batch, with no calls | Built, and gained nothing: 68 ns for a run on a loaded machine, against about 55 before. We had guessed that half of the cost was instructions. It is memory latency. |
| | **Raise the marks of a whole answer at its first batch** | An answer has about 1,700 runs of 357 producers. Any other access to such a mark, and each checkpoint, first lowers the marks to the delivered batches. |
| Space ledger | An index entry for each extent on disk, or fewer steps | A step cost far more than its batches. Held backlog now moves every 50 ms, and a segment's counters change once in a step. |
| History floor | | The search starts where the previous step suggests, and does not count its result twice. |
| Delivery records without runs | | Not built. Recovery, the search for first copies and resumed cursors read the runs, and would need the batch, which may be damaged. |
| Fewer checkpoints | | Not kept. The benchmark's budget of 4 GiB makes one due every 256 MiB whatever the other limits are. |

The join of runs gains only where producers repeat within an answer. If it does not halve the runs, or finds a gap or a duplicate, each batch raises its own marks.

## Whole merges

`bin/benchmark merge --railway --generate` on 32 cores with tmpfs, with 20 to 40 million messages. Each figure is one run, and the rows ran on different machines, so they show no small difference.
Five more runs of the first row lost half of their CPU time to the hypervisor, and gave 0.43 to 0.83 million. **The goals of 4 million msg/s, 250 ms and one core are missed.**

| | Million msg/s | Late seconds | Live p99, ms | Receiver's cores for a million | Protocol thread busy |
|---|---|---|---|---|---|
| Before | 1.44 | 1.5 to 1.9 | 436 | 2.96 | 0.89 |
| By answers, with one loop for the marks. It was the machine's first run. | 1.46 | 1.8 to 2.3 | 766 | 3.86 | 0.75 |
| That with 16,384 runs in a cycle, in place of 4,096 | 1.92, 1.79 | 2.0 to 2.7 | 350, 717 | 2.56, 2.67 | 0.84, 0.89 |
| That without filtered subscribers, and with the JDK's default inlining | 1.88 | | 569 | 2.42 | 0.68 |
| All changes, and the first version of the merge's rate limit | 1.44, 1.50 | 1.1 to 2.9 | 623, 799 | 3.31, 2.75 | 0.50, 0.61 |
| That with a budget of 12 GiB and a young generation of 3 GiB | 1.46 | 1.5 to 2.6 | 893 | 3.51 | 0.59 |

The last two rows were not limited by this thread. One run took 10 s to reach a million msg/s. [The rate limit](pacing-under-noise.md) had come in between, and is the likely cause. It has been rewritten since, and
[the benchmark's entry](merge-benchmark.md) has later runs. In the last row the first touch of memory gave pauses of up to 477 ms, and 0.9 cores for a million in the bulk writers.

## Where the time goes

Percent of the samples of a receiver's protocol thread, over 4 s. The first profile is from a run that the hypervisor slowed. The ledger, the shared header fields and the joined runs were measured only together.

| | Before | By answers | All changes |
|---|---|---|---|
| Producer marks, with those that a checkpoint lowers | 11 to 12 | 17 | 7.6 |
| Dependencies and the rest of the delivery rule | 3 to 4 | 6.4 | 3.9 |
| Delivery record | 3 | 4.4 | 5.4 |
| Admission to the log | 8 to 9 | 1.8 | 2.4 |
| Bulk commit and index | 8 to 9 | 5.2 | 5.5 |
| Space ledger | 5 | 10 | 4.3 |
| History floor | | 3.8 | 2.9 |
| Planning of requests | 4 | 6.5 | 4.4 |
| Ticks | 11 | 8.8 | 10 |
| Microseconds for a batch, from the seconds near the sample, with live traffic | About 30 | About 24 | 15 to 20 |

The rest is frames, sockets, subscribers and live traffic. A source's protocol thread is 45% busy with those and its ticks alone, so much of this thread's time does not grow with the rate.

The 32 cores were half idle, yet 2 to 3 threads of each receiver waited for a core at any time. The run of 1.92 million divides as follows.

| Receiver's threads | Cores for a million msg/s | Limit |
|---|---|---|
| Protocol | 0.44 | 0.25 |
| Peer I/O, half of it the kernel's copies | 0.54 to 0.65 | 0.34 to 0.40, with the write |
| Bulk writes to tmpfs | 0.24 | |
| Checkpoints | 0.12 | |
| Subscribers: matching, decompression, sockets | 0.65 to 0.76 | |
| Collector and compiler | 0.21 to 0.27 | |

## What the simulator found

- With disk faults, one seed exceeded its budget by 1%. Batches of just over half a segment each took a whole one, and queued backlog reserved only its own size. It now also reserves the unused ends.
- Two scenario tests have limits within the spread of their seeds, and each failed at one intermediate commit. Over nine seeds the merge beside a narrow link took 13.6 to 18.5 s with answers, and 13.8 to 17.3 s without,
  for a limit of 18.2 s. With slow hosts, the ratio was 1.04 to 1.30 for a limit of 1.25. Their limits and seeds are unchanged.

## Open

1. [The next entry](merge-bottlenecks.md) has what limits the rate now.
2. **The collector** pauses a receiver about twice a second, for 20 to 25 ms. The headers of up to a second of backlog are on the heap, at about 2 KB each. They could stay in their frames.
3. **One core for a million is out of reach here:** sockets and the write take about 0.8, and the filtered subscribers 0.7.
4. Checkpoints follow the budget, and write all active marks.
5. Delivery records repeat each header's runs, 84 MB/s at the goal, and the index copies them again. They are encoded by reflection.
6. The default inlining was tried only in one short run, in which the compilers took 0.5 cores of each server.
