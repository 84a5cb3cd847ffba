# Slow hosts

## Problem

On [88 machines](admission-on-machines.md) a merge under load took 71 s with idle processors. The view's grant is the lowest of its members',
and only an ejected member that stored four times slower stopped counting. Lag cannot find the member that limits a merge, since all then lag alike.

## Options

| Rule | Verdict |
|---|---|
| Ignore the lowest tenth of the grants | Not built. Among equal hosts it lets a tenth fall behind for no gain. |
| Exempt one member as a probe, and see whether the rate rises | Not built. Slow hosts in other sites mask each probe. |
| Compare the mean wait for the protocol thread and the disk | Chosen. All servers do the same work, so it differs even at one pace. |
| Delete the comparison of storage rates, as redundant | Wrong. A member that received nothing had no wait, and `childFetchesFromOtherSiteWhenItsParentLacksBacklog` failed. It stays, with a factor of 2. |

## Simulated

4 sites of 5 servers whose processors cost 3 to 5, clients that react, 500 msg/s of 8 KiB and an even split of 10 s. Two slow hosts cost 20.
One seed. Each cell has the catch-up time and the worse side's live p99, with one stream for each site, and then with one for each server.

| Version | No slow host | Two slow hosts |
|---|---|---|
| Before | 5.5 s, 1,431 ms; 4.5 s, 861 ms | 21.5 s, 1,301 ms; 28.75 s, 520 ms |
| The mean wait ejects, and no outlier paces | 6.5 s, 965 ms; 4.25 s, 715 ms | 6.5 s, 3,118 ms; 5.0 s, 755 ms |
| Also backlog frames run after live ones | 6.25 s, 507 ms; 4.0 s, 341 ms | 6.0 s, 764 ms; 4.5 s, 445 ms |

## On 88 machines

One run of each version at 150,000 msg/s, on different hosts. The hot site's hosts were saturated by that load, and three could not carry it with no role.

| Finding | Change |
|---|---|
| Up to 29 servers were ejected, many with a usual wait of 4 to 20 ms. Over 1 s, one pause of 250 ms reached the threshold. | The mean is over 3 s. The next run had up to 17. |
| The window throttled a saturated host's publishers to 5.5 MB/s under a limit of 8.9. It allowed for 150 ms where the controller tolerated 264. | It allows for all that the controller does. |
| Such a host's own delay throttled its publishers, which were 2% of its work. Their waits put every server's p99 over 1 s. | Own queues may be twice the target. |
| The delay is a flat function of load there: 205,000 msg/s had about the delays of 150,000. | The target is 200 ms in place of 150. |
| A subscriber that was over 2 s behind, on a host with a wait of 5 ms, paced 52 servers to 1,000 msg/s for each stream. | One that is 1 s late stops pacing if most of its site is prompt. Simulated, 6.5 s in place of over 10. |
| In the next run the larger side merged at exactly the floor with all data received, while the same hosts carried 230,000 msg/s in an overload. | The grant's target lag grows with the view. We infer that one of 53 subscribers was always above 45 ms. |

The first four changes were measured together, and did not make the first 30 s pass: the median server still had 43 to 61% of the messages over 400 ms.
With `directIo=true` a third run had no refusal and a p99 of 450 to 475 ms at the median server. Its merge ran at about 172,000 msg/s in place of 165,000, so
the larger target lag gained little. Three subscribers fell behind at that rate, which suggests that it was the slowest hosts' limit.

**The three changes to admission were wrong for small clusters.** With 9 simulated servers the onset of an overload split the view in two of four seeds, and
16 real ones gained no throughput. The target is 150 ms again, and all three allowances now grow with the number of servers, to about the same values at 88.
That version has not run on 88 machines.

## A cold start

Three cold servers that are offered 200,000 msg/s had a p99 of 2 s. The compiler's first stall cut the limit, and it then grew by 10% in each
250 ms with an empty queue. Slow start now returns once the queue stays empty, and a single site uses no propagation delay. The ramp from 8 to 70 MB/s fell from 2.0 to 0.4 s.

The rest is not admission, at least on 12 cores, where a build without it did no better. Two alternating runs each:

| | Cold p99 at 200,000 msg/s | Throughput at 520,000 |
|---|---|---|
| With admission | 2,146; 2,556 ms | 347,756; 420,020 |
| Without | 2,294; 1,974 ms | 359,792; 407,975 |

In such an overload the servers' lag stays under 300 ms. So the p99 of 3 s from acceptance must be the subscribers' own lag, which is no signal.

## Late recoveries in random runs

| Cause | Share of 2,000 seeds | Outcome |
|---|---|---|
| No cache, and a disk that serves one read in 10 ms. Each subscriber reads each batch, and the time limit allows for one reader. | 10 | These runs now have a cache. Parallel reads in the simulated subscriber made it 23 of 394, since they only fill the disk's queue. |
| The workload kept losing a fifth of the acknowledgements after the faults, and each loss resent 900 messages. | 1 of 1,500 | That loss ends with the other faults. |
| A batch of 300 KB delays a link of 500 KB/s whatever the window, which falls to 16 KB and idles the link half of the time. | 3 | See below. A floor at the batch's own transfer rate fixed one, and was dropped. |
| On such a link, copies of one batch delay the pings. Each new parent then seems unreachable, and one server requested a batch 98 times. | Seen in the same class | See below. A backoff after three copies fixed one of two seeds, and was dropped. |

The last two rows were one feedback loop, which a count of the bytes on the link showed. In seed 430 over 90% of them were repeats, and one batch was sent 43 times.
A cancelled request frees the link's window, but its batches stay in the connections. Pings overtake them, so the link did not count as full, each
new parent seemed silent, and each move added a copy. A batch that arrives over a round trip and 100 ms after its cancellation now marks the link as full.

| A link is full after | Seed 430 | 1005 | 1299 |
|---|---|---|---|
| A queue in the pings' round trip only | Fails | Fails | Fails |
| Also backlog of an earlier request | Fails | 66% of the time limit | Fails |
| The same, for 5 s in place of 1 s | 81% | 58% | 101%, in the last allowed second |
| Also live batches of an earlier request of a stalled stream | 74% | 66% | 47% |
| Any overdue batch of a cancelled request (chosen) | 9% | 9% | 9% |

The chosen rule acts earlier, and so changes the faults that these seeds draw: its row proves little. All 455 of the first 2,000 seeds that have such
a link pass with it, the slowest at 98% and 79% of its limit. Before, three failed and the next took 70%. Only seeds with the slowest disk now get a cache, and with that
all of the first 2,000 pass.
