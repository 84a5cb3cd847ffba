# Where the time goes: release 0.3.0 on 320 machines

**Question.** Does 0.3.0 (c0b7811b) do the main job at full size with real timers, and do the hosts or the protocol limit its merge?
Pacing and admission depend on the number of servers, so neither 32 cores nor a smaller cluster could answer that.

**Answer.** It carries the peak rate. **Under that rate it does not merge a split of 40 s:** 50 s after the heal the backlog had grown, with
41% of the cores idle. The merge ended only after the load fell to a tenth.

One run. 320 virtual machines of 6 cores each had one server, 32 publishers and one subscriber to everything. 14 sites were in four groups, 20 to 80 ms apart, and
site1 sent half. JSON of 2 KB compressed 3.7 times. fsync was on, TLS off, `logBudget=6GiB`, `directIo=true`. Tunnels carry the network, on the hosts' own cores.
Hosts are uneven: 19 lost over a third of their time to the hypervisor in the steady phase, and 25 measured below 150,000 msg/s (median 252,000, tenth percentile 163,000).

| | Steady, 150,000 msg/s | Even split of 40 s | Merge, first 50 s, at 150,000 | Its rest, at 15,000 | 300,000 offered for 20 s |
|---|---|---|---|---|---|
| Result | All delivered | All delivered | **The backlog grew from 1.8 to 2.9 million on one side, and from 4.7 to 4.9 on the other** | Ends 104 s after the heal | 259,000 delivered |
| Limit | | | 43 s: 4.39 million / (252,000 - 150,000) | 20 s: 4.6 million / (252,000 - 15,000); it took 54 | 252,000 at the median host |
| 50%, 90% and all had finished | | | None | 96, 104 and 150 s after the heal | Half and 90% were in a view of 300 again 30 and 32 s after it |
| Live delivery, p50 at the median server | 177 ms | 110 ms | 167 ms | 92 ms | 897 ms |
| Its p99, in each 10 s | 457 to 713 ms | 309 to 465 ms | 436 to 655 ms | 174 to 326 ms; 942 as the views merge | 2.9 s, then refusals |
| Servers over 1 s, in each 10 s | 5 to 12 | 1 to 6 | 6 to 44 | 2 to 5; 81 as the views merge | All |
| Worst server | 42 s | 44 s | 37 s | 37 s | |
| **Cores of the mean host** | | | | | |
| Server computing | 0.57 | 0.45 | 0.63 | 0.41 | 0.83 |
| Server in the kernel: sockets and files | 0.34 | 0.28 | 0.48 | 0.31 | 0.46 |
| Of those two, the protocol thread | 0.37 | 0.28 | 0.41 | 0.31 | 0.54 |
| Apps | 0.75 | 0.46 | 0.63 | 0.34 | 1.22 |
| Tunnels and the rest | 0.99 | 0.64 | 0.97 | 0.68 | 1.36 |
| Withheld by the hypervisor | 0.58 | 0.63 | 0.57 | 0.46 | 0.51 |
| Idle, waiting for the disk | 0.23 | 0.13 | 0.15 | 0.16 | 0.08 |
| **Idle** | 2.41 | 3.37 | **2.49** | **3.60** | 1.49 |

All servers were ready 15 s after their start.

## Why it waited, and why the last were last

1. **One slow subscriber stopped the merge of 161 servers, twice.** From 4 to 34 s after the heal, site6 fetched almost nothing, and the other six sites held
   400,000 messages for `pacing`. The subscriber of site6-20, an ejected server on a starved host, was 30 s behind. From 70 to 88 s, site14 and the subscriber of site14-19 did the same to the other
   side. `HistoryLeases` makes a whole site wait for any of its subscribers, and that site's grant paces the view.
2. **Between the stops it ran well below the hosts' capacity.** Servers held 0.6 to 1.7 million messages that waited for another stream. They delivered 50,000 to 225,000 msg/s on hosts that were 26 to 69% busy.
   The likely cause is that each stream has one path, through up to five relays, and that delivery needs all streams. That was not traced.
3. **Backlog is written, and then read again.** The side with the larger backlog read 72 MB/s from each disk while it received 80.
4. **The tail is starved hosts.** Apart from the restarted ones, six subscribers were over 5 s late before the overload. Their hosts lost 31 to 57% of their time. Their sites had healthy servers.

## Other phases

| Fault | Result |
|---|---|
| 7 servers killed for 6 s at 150,000 msg/s | No effect on the others' p99. They were ready 8 to 28 s after their restart. |
| Flapping for 25 s at 75,000 msg/s | One interval of 10 s had a p99 over 1 s at 201 servers, and 1.19 s at the median one |
| The overload | 84 servers fell into small views. 497,180 sends were refused. Every server listed messages held for `previous_site`, although none had failed. Two then delivered nothing for at least 8 s after the load had ended, and five had not caught up when the run stopped. |
| No fault | A server installed 10 views in 30 s. Idle, its protocol thread took 0.16 cores. |

**Safety.** No subscriber saw a duplicate or a wrong order. 315 servers ended with the same 38,651,506 messages, and 311 subscribers had them all. The verdict is a failure:
seven recorders had not finished, and two ended during the stall above, whose servers then caught up.
