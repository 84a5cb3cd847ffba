# Three limits for backlog

## Problem

A merge of 2 KB JSON reached 408,000 to 714,000 msg/s with no thread saturated. Backlog had seven documented limits, three
control laws and three minimum rates. On 88 machines, one stream held up a merge for tens of seconds while all others were prefetched.

Each server printed its windows and each stream's credit, lead and held count five times a second.

## The receiver's credit

The window shrank by 15% in each tick of excess, which is faster than its feedback of 100 to 160 ms, and had equal shares. Streams that were
relayed inside the site got 0.6 to 1.5 MB of credit and held 1,000 to 13,000 messages, while the others held 60,000. With 35 streams the blocking
one got 1/35 of a window that was capped by use. That computes to 2 to 6 MB/s, and the machines showed 6.6.

| Change | Result |
|---|---|
| The grant's law for the credit too (`DelayController`), and one floor of 1.5 times the growth | Step response: over 95% of a disk after 1 s, at under 40 ms of queue |
| Shares by recent use, divided by 1 + lead / 0.5 s | The streams' held counts stay within 10% of each other |
| Those shares even without congestion | **Wrong.** A stream with a long lead had a link of its own, which stayed idle: unequal links took 1.85 times the limit, and 1.67 with an equal share as the minimum |
| Slow start in proportion to the distance from the target, in place of an exit at half of it | No measurable gain in the ramp |
| A target lag of 60 ms in place of 40 | Dropped: live p99 263 ms in `GrantScenarioTest` |

**The first, second and fourth together gained nothing on a quiet machine**: 800,000, 860,000 and 936,000 msg/s, against 497,000, 769,000 and 936,000
before, alternating on 32 cores with 16 million messages. The 497,000 was the machine's first run, whose page faults on tmpfs cost 0.5 cores. So the guess
that flow control set the earlier rates was mostly wrong. They came from busy cores, and probably from a log of 1.5 GiB, whose quarter holds 0.6 s of such a merge.

The link keeps its own law, now in `LinkController`. Its senders share a queue without knowing of each other, and the shared law was not tried there.

## A stream that stood still

One of three merges over 200 Mbit/s delivered almost nothing for 25 s. One sender's acknowledgements came 1.8, 2.4, 3.5, 5.7 and 2.9 s apart. It
had yielded until its window was near the minimum of 16 KiB, and pacing then made each batch of 500 KiB wait up to 32 round trips. After one idle second
the stream no longer counted for the horizon, so the other senders saw no lead and kept the link.

| Change | Result |
|---|---|
| A window smaller than a batch waits only while the path has a queue | Batches of 250 KB over 500 KB/s, simulated: 16.3 s in place of 29.3, against a limit of 12.5 |
| A stream with credit whose parent is ahead stays in the horizon | Not measured by itself |
| Children leave an ejected parent even if it is ahead; the sender's syncs shrink no window below 1 MiB; no lead below 1 MiB held | Earlier guesses for the same symptom on machines, 25 msg/s for 14 s. No simulation needed them. The next run on machines had no stall. |

The opposite fault: a receiver that was paused for 80 of every 100 ms had those 80 ms subtracted from a link's queue of 100 ms. The window
grew to about 7 MB on a link of 2 MB/s, and `serverThatIsMostlyPausedCarriesNoBacklog` took 16.5 s against its limit of 15.2. The window now stops growing when
acknowledgements are 200 ms late and the uncorrected delay is at the target.

## Limits for each cycle

A cycle takes 2 ms at these rates, and 10 ms on a busy host.

| Limit | Computed rate at 2 and 10 ms, msg/s | Now |
|---|---|---|
| One delivery record of 4,096 runs | 2 million; 410,000 | Four records |
| 16 reads of a subscriber, with batches of 60 messages | 480,000; 96,000. Machines showed 100,000. | 8 MiB |
| One journal block of 32 KiB, for a subscriber that is behind the checkpoint | 850,000; 170,000 | 512 KiB of read-ahead |
| 32 reads of a feed | 960,000; 190,000 for each stream | 8 MiB |

With the benchmark's batches of 250 messages these changed nothing: the median second stayed at 1.05 million. Small batches were not measured apart.
The client now passes small batches to a decompressing thread in groups of 256 KiB, which was not measured either.

## Rooflines

From a run with one subscriber on 32 cores at a mean of 1.17 million msg/s, and a profile on 12. The figures include live traffic and the ramp, so they are lower bounds.

| Stage | Cores for each million msg/s | Limit of its busiest thread, million msg/s |
|---|---|---|
| Two sources together | 2.6 | 2.5 |
| Proxy | 1.7 | 3.1 |
| Receiver: sockets from peers | 0.67 | 4.9 |
| Receiver: protocol thread | 0.57 | 1.8 |
| Receiver: log writer, tmpfs | 0.18 | 5.5 |
| Receiver: allocator, until the log is full | 0.15 | 6.5 |
| Receiver: second read, and sockets to the subscriber | 1.0 | 6.5 |
| Subscriber, of which zstd is 57% | 4.6 | 1.9 to 3 |

The whole benchmark with two subscribers takes 21 cores for each million, so 2 million do not fit on 32. Without the second subscriber the median
second rises from 1.05 to 1.4 million, with 18 cores busy and no saturated thread. What limits it there was not found. One connection and one log writer are not the limit.

## Not built

- **A bound on transfer ahead of delivery.** On machines the first 10 to 16 s of a merge prefetch up to 2 million messages, which take
  processor time from delivery and are read again. A bound would hide slow members and narrow links from the rules that look for servers far ahead.
  A fixed one was [measured later](held-backlog-reads.md).
- **Prefetching the slots of producer marks.** Their cache misses are 14% of the protocol thread.
- **Both links of unequal ones.** After its first seconds the narrow link carries only live traffic; see [routes](backlog-routes.md).
