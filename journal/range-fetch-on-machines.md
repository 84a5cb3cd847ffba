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
