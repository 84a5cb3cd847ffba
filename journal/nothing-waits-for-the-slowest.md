# Nothing waits for the slowest

## Problem

On [320 machines](where-the-time-goes-0.3.0-full-size.md) one subscriber that was 30 s behind stopped the merge of 161 servers for 30 s, twice. Each server made its whole site wait for its slowest
subscriber's cursor, and a view's grant was the lowest of all members'. Backlog also stretched a cycle to 25 ms, so admission throttled the live publishers.

## The simulation

`LoadedMerge` has a subscriber to everything at each server, which reads 1.68 times the load, as the median machine did. A sixteenth of the hosts have half of the speed, and a 64th have a stalled subscriber.
The limit is the backlog divided by the spare 0.68. A server has converged when it is within 1 s of the load, so a result can be slightly below the limit. Each row is one seed unless stated.

| Servers | Version | Limit | Normal hosts converged: median, last | Their live p99: median, worst |
|---|---|---|---|---|
| 20 | The old leases and grants | 8.8 s | One side stopped for 30 s, and had not converged after 44 s | 180 ms, 230 ms |
| 20 | Quantiles, three seeds | 8.8 s | 8.3 s, 8.5 s | 150 to 240 ms, 250 ms |
| 20 | No pacing by subscribers | 8.8 s | 1.0 s, 1.3 s | **Over 1.8 s**; the run ends with the merge and hides the rest |
| 320 | Quantiles, with range fetch | 11.8 s | 12.3 s, 12.8 s | 570 ms, 660 ms |

At 320 servers the 20 slow hosts converged with the others, and their subscribers, which read 0.84 times the load, were 6.4 s late. A normal host waited 12.9 s for other servers' grants, 0.5 s for
the disk and 0.15 s for ranges, at 40 to 45% of its protocol thread. So the subscribers set the rate, as intended. The model has no worker threads and no shared cores.

Two errors of the model cost time. A subscriber that read one uncached batch at a time was far slower than its nominal rate, and held every version at the minimum rate. And with all CPU time charged by the byte, one range blocked a
cycle for over 100 ms, since a message stands for 270. That version gave 11 to 17 s and up to 1.1 s. Deliveries are now charged.

## Whom a merge follows

| Option | Verdict |
|---|---|
| No subscriber | It would delete the window. But subscribers to everything are then late by the whole backlog, at every server. Commit 0cc25ff5 has it. |
| The view's quantile of the lag, as each server's signal | Not built. It doubles the loop, to a second at 320 servers. |
| A quantile of sites | Not built. The hot site is the slowest, and its clients would have no healthy server. |
| **A quantile of positions** | Chosen. Each window keeps its local loop, and a site skips its lowest quarter. Members that do not grant use up that quarter, or the quantile would move up with each one that leaves. |

A quarter of a small site is nobody, so a grant that follows a single subscriber is also skipped if there is another. Filtered subscribers share a reader, which takes the quantile of their reports.

**A quantile alone was wrong for nearly equal subscribers.** It keeps the others fully busy, so an ignored one never recovers from a delay. The growth of its lag is the part of the rate that it
cannot take. Below 15%, the merge now waits for it once in each episode (`LagEpisode`). Two subscribers, of which one reads 1,000 msg/s:

| The other reads | Quantile only: merge, its p99 | With episodes |
|---|---|---|
| 920 msg/s | 21.7 s, 1,771 ms | 24.0 s, 464 ms |
| 500 msg/s | 21.7 s, 10.6 s | The same |

`bin/benchmark merge --railway --generate --messages 16000000` on 32 cores. The host was noisy, so these few runs show no more than the order.

| Version | Million msg/s | 80% of the median second from | Live p99 |
|---|---|---|---|
| Quantiles | 1.02; 0.89 while the host withheld most cores | 3.7 s; 7.6 s | 258 ms; 1,012 ms |
| No pacing by subscribers | 1.30; the other run timed out in that noise | 3.0 s | 283 ms |
| Quantiles, 10 million messages, one subscriber to everything | 0.81 | 2.6 s | 2,654 ms, presumably at that subscriber, which is ignored |

So with filtered subscribers alone, pacing may cost a fifth of the rate and 0.7 s of the ramp, and gained nothing here. Their lag had peaks of 150 to 270 ms in the one useful trace.

## Live work first

A cycle gives backlog tasks 1 ms, and delivers 4,096 runs of it. A cycle that defers backlog is followed by the next at once, since the moderator's pause of up to 12 ms would cap the rate. This was not timed by itself.

The window also follows the delay that admission uses, with half of its target. At first that delay entered the window's controller. Each short delay then reset the slow start for ten rounds, and on 4
saturated cores the window stayed at 64 KiB for 10 s although backlog was not the cause. It now only caps the gain, and never shrinks the window below its first size.

The window starts at the live work of one round, and quadruples while no lag shows. In `GrantWindowTest` it reaches 4 million msg/s after about 1.1 s.

## History for a failover

| Option | Verdict |
|---|---|
| Two peers follow the cursors of live subscribers | Not built. They would still wait for a live server, and a client may list neither of them. |
| **Nobody waits until a server fails** | Chosen. A peer then keeps its own last 5 s, and needs no foreign cursor. Half of a budget must cover the failure's detection and the subscriber's lag. |

Subscribers have ids, so a lease ends when they have attached anywhere in the site. All peers hold for 5 s, and two for 30 s. At first 5 of 150 seeds with disk faults did not converge: a subscriber had
gone to another site, and its lease outlasted its server's return. A lease now ends 5 s after that return, and all 150 pass.

A filtered subscriber's cursor advanced once a second, in which a merge can turn a small log over. It now also advances with each eighth of the budget. Before, one was trimmed in one of two runs of `SlowSubscriberTest`.

## Clients that move

The server advises, and the client asks the target first, since only the client knows its addresses. Servers of 0.3.0 refuse a higher protocol version, so the advice is an existing frame with an id that old clients ignore.
MQTT has only a disconnection, which can end a session or publish a will, so a client must ask for it.

**The first version delivered batches out of order.** It advised every connection, also a stripe, whose next frame the client takes for a batch. One benchmark run showed a wrong message at a subscriber with stripes and a nearly
full log. The cause was found by reading, and that run was not repeated. Only a connection that publishes or subscribes is advised now.

## Open

- On machines these quartiles and the cap by congestion stalled the merge, and [were replaced](pacing-under-noise.md). Hosts between the load and the site's median cannot stay live in a merge; only their clients' moves help them.
- A subscriber that is 10 s behind leaves the quantile, so in a long merge more than the stated share can be ignored.
- A log that a subscriber fills still makes its backlog custody at the others. Small clusters then refuse sends (`subscriberThatHasJustStalledBlocksNoSend`).
- The grant needs a lead of the rate times one round, 0.1 to 0.3 s, in durable and undelivered backlog. At 4 million msg/s that is up to 800 MB, and more headers than `HeldQueue` caches.
- The matcher's lag and the subscribers' own are one signal. A higher target for the former might recover the fifth.
