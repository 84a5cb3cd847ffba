# Range fetch and quantile pacing on machines

**Question for 92 machines.** Does a site of 23 servers merge under the peak load with [range fetch](range-fetch.md), and what does it wait for?
On 32 cores, a site of more than 5 servers cannot carry that load, and the simulator has no tunnels, disks or uneven hosts.
The smallest cluster that answers it has all 14 sites, and one large site on each side of the split.

**Question for 320 machines.** Does that hold when grants, progress tables and views have all their members?

## Method

Each host is a virtual machine of 6 cores with one server, 32 publishers and one subscriber to everything, as in [the run of 0.3.0](where-the-time-goes-0.3.0-full-size.md).
The sites form four groups, 20 to 80 ms apart. Tunnels carry the network on the hosts' own cores, and the hosts' speeds differ twofold and change within a run.
Of the 92 hosts, site1 and site8 have 23, site14 has 2, and the others 4. Each run has `directIo=true`, a heap of 4 GiB, fsync and no TLS, and ran once.

## 92 machines, first run: the merge fails

Commit 273393ce, `logBudget=3GiB`, 150,000 msg/s. The run was stopped 68 s after the heal.

| | Steady | Even split of 40 s | Merge |
|---|---|---|---|
| Delivered at the median server, msg/s | 149,549 | | 131,000 on the hot side, 96,000 on the other |
| Backlog of the other side | | | **4.1 million, and 7.9 million after 68 s.** The limit was 40 s, at a capacity of 253,000 msg/s. |
| Live p50 and p99 at the median server, ms | 206, 668 | | |
| Servers that were ejected | 14 | 13 | 44 |
| Cores: server; of those the protocol thread | 1.07; 0.41 | 0.94; 0.33 | 1.23; 0.54 |
| Apps; tunnels and the rest | 1.00; 0.87 | 0.74; 0.55 | 0.77; 0.88 |
| Withheld by the hypervisor; idle | 1.00; 1.96 | 1.19; 2.56 | 0.98; 1.99 |
| The median protocol thread waited for a core | 20% | 8% | 15% |
| Backlog waited for: a grant; a range; the thread | | | **86%**; 4%; 4% |

Range fetch was no longer the limit: each server held about a million messages that it could have delivered. Pacing was. The simulator's hosts had been slow or fast, but steady.
These lose whole cores in bursts, so their subscribers' lag peaks at 300 to 1,100 ms with no merge at all, and the window took that for overload.
A fifth of a merging protocol thread planned requests, an eighth looked for standbys, and only 7% delivered.

A second run without pacing is void for merges. `bin/flap-links` had got SIGTERM twice and left routes behind, so its split failed. Offered 300,000 msg/s, that cluster stored 254,000.
The same hosts then measured a median capacity of 374,000 msg/s, so the first measurement on a new machine is low. It is the one that the run of 0.3.0 used, and it matches what the servers carried.

## 92 machines: two collapses

| Commit | Schedule | Result |
|---|---|---|
| 5e70b3d5, which paces by medians | 3 GiB; flapping for 20 s, and a split 20 s later | The 1.5 million messages of the flapping were never merged. 79 servers were ejected, and the median view had 23 members. |
| The same with `pacedMerges=false` | 6 GiB; a split of 40 s | **The median view had one member 16 s after the heal, and the cluster did not recover even at 5,000 msg/s.** |

Both were one loop. Lag made clients move or fail over, which started site checks and side streams. Each stream has a cost in each tick, for each group, which added lag.
Without pacing, servers ended with up to 3,782 held streams and 2 cycles a second, and sent 14 MB/s of control traffic each. So pacing stays: we had hoped that an unpaced run would show the hosts' merge rate.

## 92 machines: the first merge that ends

Commit bf8746a1, 6 GiB. Only the streams that are delivered next now share the limits of a merge, and a heal no longer asks every site for holders.

| | Result |
|---|---|
| Converged: 50%, 75%, 90% | 45, 45 and 48 s after the heal, for a limit of 40 s. Two starved hosts had not converged when the load fell, 90 s after it. |
| Load during the merge | **128,000 of 150,000 msg/s. 1.1 million sends were refused,** so the limit does not apply to this run. |
| Live p50 at the median server | 721 ms, against 210 to 260 in the steady phases |
| Backlog waited for: a grant; the disk; the thread; a range | 44%; 23%; 14%; 9% |
| Safety | All 92 servers delivered the same 23,770,818 messages, with no violation. |

Admission halved the load 2 s after the heal, when almost no backlog had been delivered. The fetch was not paced, and took 400,000 messages in 5 s through tunnels on the same cores.

## 92 machines: the load stays

Both runs have 3 GiB, so the oldest part of the even split's backlog is soon only at its custodians. The hosts differed between the runs, which therefore do not compare the commits.

| | 6e1c3744: the transfer follows delivery, and [the loop is broken](overload-collapse.md) | 071875dd: [a controller of its own](pacing-under-noise.md) |
|---|---|---|
| Median capacity, msg/s; withheld cores | 319,000; 0.5 | 209,000; 0.5 |
| Even split: limit; converged | 24 s; 54 s at 50%, 75% and 90% | 69 s; the hot side after 51 s. The other lacked 1.7 million when the run was stopped, 60 s after the heal. |
| Stored in the merge, msg/s | 149,938 | 146,930 |
| Live p50 and p99 at the median server, ms | 189, 991 | 336, not measured |
| Hot site alone for 85 s, with 5 kills | Not converged after 128 s, for a limit of 38 s | Not run |

The first went on through flapping and 300,000 msg/s with no collapse. 91 servers ended with the same count. The other had lost half of its processor time, and was 36 million behind.

## 320 machines

Commit 071875dd with 10,240 publishers and `logBudget=3GiB`, where 0.3.0 had 6 GiB. Six sites have 25 servers, seven 24, and site14 has 2. The median host measured 218,000 msg/s, and 32 less than the load.

```sh
bin/railway-run ... --startup 35 --apps 10000 steady:15 split:40 steady:95 hot-site:85 steady:12 \
    kill:6:site14-1,site1-1,site1-12,site3-7,site8-1,site10-4,site12-9 steady:135 flap:20 steady:20 rate:15:300000 steady:12 rate:25:5000
```

**The backlog now shrinks under the full load, but neither merge is shown to end within twice its limit, and live p99 exceeds 1 s at too many servers.**
The schedule was too short: it allowed for the limits at 252,000 msg/s, so the next fault began before each merge had ended, and before twice its limit.

| | Steady | Merge after the even split | Merge after the hot site was alone, with 7 kills |
|---|---|---|---|
| Backlog; limit | | 4.5 million; 66 s | 6.4 million; 94 s |
| Converged: 50%; 75% and 90% | | 31 s, which is the hot side. The other still lacked 1.8 million after 95 s. | None after 153 s. About 1.3 million were left. |
| Time that its last rate would have taken, by computation | | About 130 s, or twice the limit | About 180 s, or nearly twice the limit |
| Stored, msg/s | 150,076 | 150,018 | 149,852 |
| Delivered at the median server that lacked most, msg/s | 149,666 | 177,000 | 184,000 |
| Live p99 at the median server, in each 10 s | 373 to 469 ms | 553 to 918 ms | 489 to 1,057 ms |
| Servers over 1 s, in each 10 s | 1 to 4 | 12 to 115 | 14 to 221 |
| Worst server | 3.9 s | 7.4 s | 14.7 s |
| **Cores of the mean host that lacked most** | | | |
| Server computing | 0.50 | 0.60 | 0.55 |
| Server in the kernel | 0.30 | 0.34 | 0.30 |
| Of those two, the protocol thread | 0.35 | 0.39 | 0.41 |
| Apps | 0.77 | 0.73 | 0.73 |
| Tunnels and the rest | 0.91 | 0.97 | 1.04 |
| Withheld by the hypervisor | 0.64 | 0.46 | 0.52 |
| **Idle,** and waiting for the disk | 2.63, 0.15 | **2.68,** 0.15 | **2.62,** 0.16 |
| Backlog waited for: a grant; the thread; a range | | **91%**; 6%; 1% | **93%**; 4%; 1% |

Steady traffic improved on 0.3.0: a server takes 0.80 cores where it took 0.91, and installed no view in 15 s. The aim is 0.45 cores.

**Why it waited.** The hosts were 45% idle, and nearly all waited for the grant of their view. We see three causes, and have not separated them:

1. The far side delivered less than it received for the first 15 s after the heal, so its backlog first grew by 0.9 million. The hot site's merge started as slowly.
2. The rate limit swung tenfold within seconds at the one server whose log we read, at a congestion that was mostly under 20%. A view follows the lower of many such limits.
3. Most logged stalls, 813 of them, were for a range with one or two known holders. Every site asks the same two custodians for the same chunk at the same time, and the median host measured less than two copies at the rate of the merge.
   Sites now [take a chunk from each other](site-trees.md).

**Later phases.** They began with over a million messages of backlog, so they say little about flapping or overload alone. In the flapping, p99 was 1.4 s at the median server. Offered 300,000 msg/s, the cluster stored 263,000.
It refused 429,851 sends from the end of the flapping on. It did not collapse: 90% of the servers had converged 5 s after the load fell to 5,000 msg/s, and 10 s later the median view had 314 members.

**The tail.** site4-7 was 3.8 million behind when the run ended, because [its host had lost over half of its cores](site-trees.md#a-server-that-is-far-behind). The recorder of site2-1 had not finished, which we did not trace.

**Safety.** 319 servers ended with 73,945,143 messages. The 318 finished subscribers had them all, with no duplicate and no wrong order.

## 92 machines: one rate for a view

**Question.** Do the ramp and the oscillation end with one rate for each view, and do site trees hold on real hosts? The simulator says so, but it also said so of the two earlier controllers.
The 92 hosts of the first question are the smallest cluster that has shown these faults.

Commit 67ba7abb, with an even split of 40 s at 150,000 msg/s, in one run. **The merge took 2.2 times its limit, and live p99 far exceeded 1 s.** The hypervisor withheld a core of the mean host, and over a third of the time of 55 hosts in some 10 s.
That is twice as much as in the runs above that ended, so this one does not compare the commits.

| | Steady | Merge |
|---|---|---|
| Backlog; limit | | 4.06 million; 40 s at a capacity of 251,000 msg/s |
| Converged: 50%, 75%, 90% | | **86, 87 and 87 s.** Two starved hosts had not after 120 s. |
| Stored, msg/s | 150,427 | 150,060. The run refused 361 sends. |
| Delivered at the median server that lacked most, msg/s | 149,931 | 118,000 in the first 15 s, then 207,000 |
| Live p50 and p99 at the median server, ms | 258, **1,090** | 305, **5,702** |
| Cores: server; apps; tunnels and the rest | 1.03; 1.03; 0.90 | 1.24; 1.05; 1.03 |
| Withheld by the hypervisor; idle | 0.99; 1.84 | 1.05; 1.44 |
| The median protocol thread waited for a core | 18% | 30% |
| Backlog waited for: the rate; the disk; a grant; a range | | 69%; 18%; 5%; 2% |

**What ended.** From the 16th second on, the far side waited 2% of the time for a grant, and held 0.6 to 0.8 million messages. Its transfer ran at 46 to 115 MB/s in four of five seconds; on 320 machines that range had been 5 to 158.

**What did not.** The backlog still grew for 15 s, by 0.5 million. The view's congestion averaged 100% in that time, so the minimum rate yielded. We did not separate the causes: cold code, new connections, or the transfer that built its lead.
Later it averaged 78% for a target of 60%, and the rate stayed near its minimum. The subscribers' lag averaged 41 ms for a target of 160, and did not limit it. At 207,000 msg/s from the start, the merge would have taken 71 s.

**Latency.** The late messages came mostly from the publishers on starved hosts. Without the 59 hosts that the verdict excludes, and their publishers, 1% of the messages were over 1 s late at 2 to 33 servers in each 10 s of the merge.

**The tail.** site1-23 lost 3.5 to 4.3 of its 6 cores for 40 s, left its view, and was 31 s late. It delivered 35,000 to 150,000 msg/s, with a limit of over 200,000, and yet waited 30 to 90% of the time for tokens.
Its bucket was refilled for only 60 ms of each pause. That [is fixed](one-rate-for-a-view.md#on-machines), and has not run on machines. Its protocol thread ran or waited for a core most of that time, so it may gain little.

**Safety.** The 89 servers whose recorders finished delivered the same 30,749,665 messages, with no violation.

## 160 machines: the targets of the rate

**Question.** Which targets of lag and congestion end a merge within twice its limit at the lowest live latency? Hosts differ more between clusters than the settings do, so one long merge changes the setting every 20 s.
The sites of four servers in the cluster of 92 are congested with no merge at all, so this one has 160 hosts: two sites of 24, one of 2, and the others of 10.

Commit f66b1df3 has the four settings, and ran without a5492a60. The split lasted 100 s, and the hypervisor withheld 0.2 cores of the mean host. The far side **converged after 151 s, for a limit of 116 s.** The 156 finished subscribers had the same 45,749,973 messages, with no violation.

| Setting, once the code was warm | Delivered, thousand msg/s | p99 at the far side's median server, ms | Its servers over 1 s, of 76 |
|---|---|---|---|
| The minimum rate alone, 1.5 times the growth | 186 to 211 | 328 to 657 | 5 to 7 |
| Half of the targets | 234 to 281 | 569, 705 | 10, 10 |
| The targets, with a minimum that follows the congestion slowly | 243 to 302 | 565, 836 | 13, 23 |
| The targets, with a minimum that follows it at once, as before | 232 to 301 | 692, and 1,831 and 1,098 right after the minimum rate alone | 15, and all |

No setting keeps every server under 1 s: with no merge at all, one to three were over it. **The first 30 s gained nothing on the backlog,** at any setting. The view waited for its grant up to 88% of that time, and the site of two for credit.

## 160 machines: a slow site holds the view

**Question.** Do the changes that the last run suggested end the slow start, and does the merge of the hot site with kills end within twice its limit?

Commit 38c1543c, without the change of custody in a5492a60, had half of the targets, and let a blocking request exceed the window of a parent site. The hypervisor withheld 0.6 to 0.85 cores, and p99 was 1.04 s before any fault.

| Merge | Limit | Three quarters had converged after | p99 at the median server, in each 10 s |
|---|---|---|---|
| After an even split of 40 s | 39 s | **Not within the 80 s before the next fault** | 0.5 to 6.8 s |
| After the hot site was alone for 85 s, with 7 kills | 58 s | 106 s | 3.1 to 3.6 s around the kills, and then 0.6 to 1.6 s |

For 60 s of the first merge the view delivered about 170,000 msg/s, at a congestion near 0, and waited for the site of two. One of its hosts had measured 99,000 msg/s, and owned half of the site's pieces.
When that site stopped granting, the rate rose to 300,000 within 4 s. Waiting had not even protected it: most of its own publishers' messages were over 1 s late, and they were the view's p99 of 6 s.
We had guessed that requests which wait at a parent site block it. No stall of that kind was logged in this run, so that guess is neither shown nor refuted. [A view now stops waiting](one-rate-for-a-view.md#changes-from-160-machines) for such a site.

The 151 finished subscribers had the same 53,249,998 messages, with no violation. The other nine hosts had lost a fifth to a half of their processor time.

## 160 machines: the slow start

**Question.** Does the even split's merge end within twice its limit once the view skips a slow site, and do fewer reports of syncs and longer cycles hold on real hosts? A failure here costs a fifth of one at full size.

It does. The hypervisor withheld 0.3 cores, and the median host measured 294,000 msg/s. **All 160 servers converged within 43 s, for a limit of 30 s,** at the full load. The far side delivered more than the load from the fifth second on, and waited 8% of the time for a grant.
The site of two kept up, so this run does not show which change ended the slow start. Its servers now [bypass a slow peer, and supply no other site](site-trees.md).

Live p99 at the median server was 0.56 to 1.02 s in each 10 s of the merge, but **64 of the 155 hosts that had measured the load exceeded 1 s** in some 10 s. Most were on the hot side, whose smaller backlog ran at the target congestion.
That target had grown with the cluster, by the relay delay of admission. It now stops growing at 128 servers.

## 320 machines: the last run

**Question.** Does that hold at full size, also for the hot site with kills? Do flapping and an overload keep the view and the latency, when they start without a backlog?

Commit 6115d86b, with the hosts, sites and budget of [the earlier run](#320-machines). The median host measured 274,000 msg/s, and 22 less than the load. It ran once.

```sh
bin/railway-run ... --startup 35 --apps 10000 steady:10 split:40 steady:120 hot-site:85 steady:12 \
    kill:6:site14-1,site1-1,site1-12,site3-7,site8-1,site10-4,site12-9 steady:137 flap:30 steady:20 rate:20:300000 steady:20 rate:60:5000
```

**Both merges now end under the full load. The even split's took 3.3 times its limit, live p99 exceeded 1 s at every server at some time, and one restarted server never caught up.** The limit is the backlog divided by the median capacity less the load.

| | Steady | Merge after the even split | Merge after the hot site was alone, with 7 kills |
|---|---|---|---|
| Backlog; limit | | 4.5 million; 37 s | 6.4 million; 52 s |
| Converged: 50%, 75%, 90%, last | | 31, **120**, 120 s, never | 97, **97**, 97 s, never |
| Servers within twice the limit; twice their own; neither | | 172; 40; 108 | 289; 13; 18 |
| Stored, msg/s | 150,283 | 150,082 | 149,861 |
| Live p50 at the median server, ms | 201 | 220 | 281 |
| Live p99 at the median server, in each 10 s | 410 to 610 ms | 541 to 1,098 ms | 680 to 1,327 ms |
| Servers over 1 s, in each 10 s | 1 to 22 | 8 to 306 | 31 to 310 |
| **Cores of the mean host** | | | |
| Server computing | 0.46 | 0.58 | 0.64 |
| Server in the kernel | 0.30 | 0.35 | 0.39 |
| Of those two, the protocol thread | 0.34 | 0.36 | 0.41 |
| Apps | 0.66 | 0.79 | 0.95 |
| Tunnels and the rest | 0.92 | 1.00 | 1.14 |
| Withheld by the hypervisor | 0.56 | 0.55 | 0.55 |
| **Idle,** and waiting for the disk | 2.92, 0.13 | **2.54,** 0.14 | **2.13,** 0.15 |
| The side that lacked most waited for: the rate; a grant | | **94%**; 5% | **91%**; 8% |

The steady column is the 58 s after the second merge. The first merge ended in the second in which the next fault began.

**What stands in the way: the rate yields to the latency of single sites.** The hosts were 40% idle, and no longer waited for each other's ranges. They waited for the rate, which follows the worst site's congestion.
For the first 40 s of the even split's merge, site10 and site12 in turn reported 140 to 295%, while the median server mostly reported under 60%. The minimum rate then fell to a tenth, and the backlog did not shrink.
That congestion was real: up to 29% of the messages of single publishers in those sites were over 1 s late everywhere. Both sites had hosts that lost a quarter to a third of their time, and we did not trace through which role these delayed the others.
Afterwards the view delivered 200,000 to 240,000 msg/s at a p99 of 650 to 870 ms, which alone would have taken about twice the limit.

So on these hosts the two goals exclude each other. The rate that keeps the worst site near 1 s is barely that of twice the limit, and the minimum rate alone [left 5 to 7 of 76 servers over 1 s](#160-machines-the-targets-of-the-rate).
The cap of the target, which we added for this run, raised each congestion by up to 59 points. It probably cost time and gained latency; no run separates that. We kept it, since users are promised the latency, and a merge of 10 minutes.

**The tail.**

| Servers | Converged | Cause |
|---|---|---|
| The hot site, in the second merge | 117 to 122 s | Its hosts also publish half of the load. The last of them were only 13 to 25% idle. |
| site2-10, site13-17 | Still gaining over 200,000 msg/s at the end | The hypervisor withheld a third of their time or more. |
| site14-1 | **Never** | A fault of the product. After its restart its protocol thread was full at 25,000 msg/s, on a host that was half idle, and later took 7 s for a cycle. [Three likely causes](flapping-and-overload.md) are removed, and have not run on machines. |
| site2-22 | Never | Its host measured 60,000 msg/s. At the end it also waited for a request at site14-1. |

**Safety.** The other 316 subscribers delivered the same 81,704,195 messages, with no duplicate and no wrong order. No send was refused before the flapping.

## Open

1. A site with slow hosts holds the merge of its view at the minimum rate or below. Finding the role through which those hosts delay it would gain more than another controller.
2. Live p99 exceeds 1 s in the first 10 to 30 s after a heal, and around kills.
3. Every figure here is of one run, on hosts whose speeds differ between runs.
