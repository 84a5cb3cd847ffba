# Flapping and overload on 320 machines

## Problem

The targets are a live p99 under 1 s while links flap at 150,000 msg/s, the same at 300,000 msg/s, and one view within 5 s after an overload. [The first run](overload-collapse.md#flapping-and-overload-on-320-machines) began both phases with old backlog.
The second, at 6115d86b, began them in one view of 316 servers. **All three targets are missed.** Nothing collapsed but one server.

## Results

One run. Latencies are those of the median server of sites 1 to 7, and of sites 8 to 14. They omit the messages from across a split.

| Seconds | Phase | Messages that count | p50, ms | p99, ms | Servers over 1 s, of about 318 |
|---|---|---|---|---|---|
| 440 to 450 | Steady | 98% | 187, 196 | 420, 434 | 3 |
| 450 to 460 | Flapping | 34% | 174, 170 | 532, 651 | 7 |
| 460 to 470 | | 6% | 236, 208 | **1,524, 1,311** | **238** |
| 470 to 480 | | 7% | 369, 287 | **1,708, 1,417** | **288** |
| 480 to 490 | Merge | 45% | 239, 249 | 711, 877 | 105 |
| 490 to 500 | | 96% | 214, 222 | 721, 709 | 41 |
| 500 to 510 | 300,000 msg/s | All | 465, 541 | **2,359, 2,376** | **All** |
| 510 to 520 | | All | 523, 610 | **2,834, 2,916** | **All** |
| 520 to 530 | 150,000 msg/s | All | 211, 219 | 1,188, 1,196 | 316 |
| 530 to 540 | | All | 167, 179 | 371, 389 | 35 |

## Flapping

Every 1 to 5 s, a fifth of the sites were split off and a tenth of the other links cut. That makes backlog faster than hosts with a capacity of 274,000 msg/s merge it. After 12 s each site lacked other ranges, and most views had one or two sites.

| From second 470 to 480, at the median server | Measured |
|---|---|
| Messages over 1 s, of all that count | 5.6% from other sites, 1.2% from its own, 0.1% from starved hosts |
| The protocol thread, outside the hot site: ran; waited for a core | 61%; 17%, against 31% and 2% before |
| Sequencing delay: in the hot site; elsewhere | 394 ms; 205 ms, against 115 and 97 |
| Ejections in the 30 s | 137 |

**What stands in the way.** Only a view merges in step. A connected site outside it delivers other backlog first, and its new messages then wait for that backlog here. We infer that this is the first figure, since the records do not name what a message waited for.
Keeping connected sites in step would let the one that lacks most pace the others. Apart from that, the permanent merge triples the hot site's sequencing delay, so 2.5% of a site's own messages were late at the median server.

The simulator ran that kind of schedule with 42 servers and subscribers of the median capacity. Over five seeds, p99 was 291 to 598 ms at the median server, and over 1 s at 0 to 4 of 38.
In the one case that we traced to its end, a lone site's slow start delivered 600 messages within 0.5 s to subscribers that take 218 a second. The machines' median subscriber lagged by at most 376 ms, so they did not show that.

## Overload

| From second 504 to 519 | Hot site | Other sites |
|---|---|---|
| Stored of 150,000 msg/s | 128,000 | 148,000 |
| Idle cores of the median host; its protocol thread waited for a core | 0.9; 49% | 1.9; 18% |
| Waiting producers at the median server | 19 | 0 |
| Lag of the median subscriber | 2.6 s | 0.3 s |
| Their messages that were over 1 s late or missing at the median server, from second 510 to 520 | 50% | 2.9% |
| Refusals in the whole run | 341,289 | 4,517 |

The cluster stored 275,000 msg/s, which is the median host's measured capacity. So the excess waited in the clients of the hot site, up to their timeout of 2 s, and was then refused. A p99 under 1 s at 300,000 msg/s needs faster hosts in that site, whichever servers it is measured at.

The view kept at least 308 of its 316 members. Nine servers left it, and were back 5 to 35 s after the overload. Five of them had lost 29 to 45% of their processor time to the hypervisor. They lacked up to 3.3 million messages, and most gained under 90,000 a second on the load.
To keep them, admission would have to follow the slowest hosts, against [the rule that nothing waits for the slowest](nothing-waits-for-the-slowest.md).

## The server that collapsed

site14-1 is one of two in its site, so it is the counterpart of 159 servers. Others probe it too, and at the end of the first run it had 319 links. It had been killed, and never became ready. Its protocol thread was 85% busy at 25,000 msg/s.
After the flapping a cycle took up to 7 s, nearly all of it before the tick, and the collector took 0.2 cores. That ended when the publishers stopped, and not when they slowed to 5,000 msg/s. So the cost followed the frames that report progress.
There is no profile. A simulated server with 63 neighbours did not collapse in 16 s, so the second cause below is inferred from the code.

| Cause | Change | In `FarBehindScenarioTest` |
|---|---|---|
| Every neighbour reports to a server that is not ready, in each interval. That was half of the simulated server's frames. | The servers of a larger site take turns. | At most 60 reports a second in place of 300 |
| Each report was expanded by the opening frontiers of all undelivered streams, whose number grows while the server is behind. | Each stream is followed once in 100 ms. | A repeated report visits 13 entries in place of 210, after 20 streams. |
| Its long cycles look like a slow path, and many timeouts include the longest round trip of any link. site2-22 had a request open at it for 47 s, and site13-17 one for over 8 s. | A server of another site that is not ready does not count, unless it is the link to its site. | A delay that grows to 0.5 s raised the longest round trip above 100 ms at 6 of 12 servers, and now at none. |

The longest round trip also sets the feedback delay of admission and merges, so the third cause may have slowed other servers from second 466 on. None of the three changes has run on machines.
Omitting ejected servers too made two marginal scenario tests fail, and no record asks for it, so it was not kept.

## Open

- The three targets, and a run that restarts a server of a small site with a profile.
- A server of a small site still has up to 319 links. In the flapping site14-2 received 4 MB/s of control frames, and fell to 24 cycles a second.
- A cycle runs all waiting control frames, so nothing bounds its length.
- The long cycles of a server that is ready still lengthen its neighbours' timeouts.
- The slow start of a small view overshoots in the simulator.
