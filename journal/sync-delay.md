# One delay for all backlog

## Problem

Only wide-area backlog followed a queueing delay. Live p99 was 465 to 926 ms in uncapped merges, 1,163 ms in a merge of 28 machines,
and seconds after a server's restart at 70% of the highest rate.

## The restart: a wrong guess

We suspected the restarted server's backlog. Four servers in network namespaces, with links of 600 Mbit/s and disks throttled to
42 MB/s, at 50,000 msg/s of JSON, did not show it: p99 was 403 ms before pacing inside a site and 438 ms after. The machines' records,
set against their logs, then showed 261 to 733 ms during two catch-ups, and a rise only once the server was ready. At that moment it took
[roles](hot-site-failover.md), and its subscriber began to read the missed history at full speed.

Both kinds of backlog are paced now. The figures are simulated, from `CatchUpScenarioTest`.

| Change | Before | After |
|---|---|---|
| The sender's window also applies inside a site, and counts the sender's own syncs | Catch-up 15.5 s, p99 124 ms | 4.8 s, 119 ms |
| A replay yields while syncs are slow | 3,062 messages in 3 s | 700 to 1,500 |

A window that changes once a round trip would swing between its bounds on a link of 0.2 ms, since pings are 100 ms apart. It changes
once in two pings. The gain of the second row in live latency was not measured.

## Merges: each stage at its own target

With 2 KB messages on 8 saturated cores, syncs on tmpfs took 20 to 170 ms, against 1 or 2 ms before the heal. That was the disk
window's target of 50 ms at work, and a live message waits for several syncs in a row. The window also began at 64 MiB, which is over half
a second of a slow disk.

The target is now the sync time without backlog plus 15 to 40 ms. The window begins at 4 MiB and grows only when it is used.
Runs alternated, with 1.5 million messages a side on tmpfs and 700,000 on disk, at 5,000 live msg/s:

| Version | Storage | Live p99, ms | Merge rate, 1,000 msg/s |
|---|---|---|---|
| Fixed target | tmpfs | 938, 627, 594 | 83, 111, 111 |
| Relative target | tmpfs | 313, 241, 303 | 94, 92, 89 |
| Also the [changes for capped links](backlog-flow-control.md#the-last-15) | tmpfs | 387, 279, 391 | 89, 91, 89 |
| Fixed target | A disk shared with other work | 418, 1,049, 330 | 17, 42, 57 |
| As the third row | The same | 281, 163 | 51, 36 |

So half of the latency costs up to a fifth of the rate when processors are the limit. The 1,049 ms came in the second second after the
heal, which fits the first window.

| Also tried | Live p99, ms | Rate | Verdict |
|---|---|---|---|
| A target lag of 25 ms for subscribers, and 2 MiB of reads for each feed | 270, against 424 | 84, against 88 | Dropped: other seconds were no better |
| The same with a margin of 25 ms for syncs | 354 | 95 | Dropped |
| The grant counts three times the syncs' excess as lag | 590, 243, 270 | 75, 87, 98 | Dropped, although it removed the peak at the end of the grant's ramp. When syncs stayed at 150 to 600 ms with almost no backlog flowing, the merge crawled for 35 s, and `stragglerDoesNotPaceItsView` timed out. |

The baseline is frozen while backlog flows or a subscriber replays, or it would absorb their delay. A disk that becomes slower in that
time holds all three at their minimum rates until they end.

## Roofline with 2 KB messages

In an even merge of two sites of two servers, each byte that a server gains is copied 7.5 times and checksummed 4.5 times:

| Stage | Copies | Checksums |
|---|---|---|
| Read and send its half of the own side's backlog | 1 | 0.5 |
| The benchmark's proxy | 1 | |
| Receive, log, and relay half | 2.5 | 1 |
| Read again and send to the subscriber | 2 | 1 |
| The subscriber | 1 | 2 |

A profile of 6 s on 8 cores had 7.1 cores busy, at about 210 MB/s for each of four servers: 8.5 core-seconds a GB. The JIT compiler took
21%, sockets and the proxy 34%, the subscribers and publishers 15%, node threads 12%, reads 9% and writes 6%. No single function of
ours reached 1%. At that cost 32 cores give 460,000 msg/s to each server, or 580,000 without the compiler. One loopback connection
ends at 780,000. The second read is the only avoidable stage, and would need a cache of the whole lead, which is hundreds of MB. It was
not built.

## A log that fills during a fast merge

All the runs above had room in the log. On 32 cores, with 3.3 or 4 million messages of 2 KB a side in 11 GiB, live p99 was 1,196, 1,221,
1,638 and 2,720 ms, and the rate 185,000 to 235,000 msg/s. With 2 million, which never fill the log, p99 was 311 ms. Before these
changes, 4 million in 13 GiB gave 465 and 926 ms at 292,000 and 321,000 msg/s. The old code was not run in 11 GiB, and part of the difference was a
[regression](#the-lost-quarter-of-the-rate).

In the worst run one server had no room for 3.3 s, exactly during the delay. Sends wait for room, while deliverable backlog may use the
reserve, and so took each freed segment at 150 to 250 MB/s. Node threads also paused for about 100 ms, several times, for an unknown
reason.

Backlog now gets no credit while room is short and is being freed, except for 50 of every 500 ms, since freeing may wait for backlog.
With 4 million in 11 GiB, p99 was then 444 and 533 ms, at 234,000 and 221,000 msg/s.

## The lost quarter of the rate

The rate with 2 KB messages had fallen from about 300,000 to 230,000 msg/s. We looked for a costlier data path, and the profile
showed none. Each stream's bytes, printed four times a second, showed the cause: the disk window, which is the limit since it has a
relative target, gave six streams equal shares. Four of them could not be delivered yet. So 500 MB were held while delivery waited
for a stream with a sixth of the bandwidth, and the subscribers had all that to take after the transfer.

A stream with a long [lead](backlog-routes.md#the-lead) now gets no credit while the disk window is the limit. The runs below
alternated, with 700,000 messages a side at 5,000 live msg/s on 6 cores. The last row includes the
[shared grant rate](paced-merges.md#one-rate-for-all-streams) and other work of the same hour, which were not measured apart.

| Version | Merge rate, 1,000 msg/s | CPU, µs | Live p99, ms |
|---|---|---|---|
| `b296e8b`, fixed target | 67, 62, 57 | 21.1, 23.3, 24.9 | 590, 602, 598 |
| `562eb29` | 43, 44, 47 | 31.7, 29.9, 28.6 | 733, 303, 393 |
| `e8c24db` | 53, 70, 58 | 24.7, 18.0, 21.1 | 1,229, 332, 389 |

CPU is that of the servers and the proxy from the heal to the end, for each message that one server merges. It includes live traffic
and the JIT compiler, which took a third. All six cores were busy, so it mostly mirrors the time.

On 32 cores, the runs in 11 GiB also fell to under 150,000 msg/s for five seconds when the log first filled, and then reached 260,000
to 470,000.

Two runs with a million messages, one before and one after the changes, had syncs on tmpfs that stood still for 0.8 to 1.8 s. The
1,229 ms above looks the same. The likely cause is the allocation of the only spare segment: 176 MiB took 80 ms alone and up to 480 ms
in runs without a stall. No stall occurred while that was measured.
