# First runs on separate machines

Until these runs Meridel had only run on one machine and in the simulator. The hosts have 2 cores, and their network
tunnels and disk driver take another 0.4 of a core. Hardware and figures are at the end. No run
violated a safety promise. Every figure is from one run.

## 9 hosts, 3 sites

| Attempt | Change | Result |
|---|---|---|
| 1 | None; 10,000 msg/s | The hot site's messages reached the other sites at about 600 a second for over a minute, on idle links |
| 2 | The same again | All delivered within 2 s of the end |
| 3 | Cycle time fixed; larger heap; 15,000 msg/s | p99 16.9 s: the hot site stayed behind for 50 s |
| 4 | Floor under the backlog window; longer seal interval | p99 668 ms |
| 5 | 40,000 msg/s on the same servers | p99 17.6 s; 51% of server CPU in the C2 compiler |
| 6 | C1 only; cycle interval 3 ms; 30,000 msg/s | p99 676 ms |
| 7 | 120,000 msg/s for 20 s | Views of 1 to 3 members, no closed stream; all delivered at 36 s, then one view |

Attempts 3, 4 and 6 each made two changes, so their separate gains are unknown.

**A round trip that was too short.** The first guess was a stuck subscriber. But 600 msg/s is the backlog window's
minimum for each round trip, and the stall ended about when the link's minimum round trip expired. A cycle read the
clock once and then also ran frames that arrived later, so a ping in a long cycle could give a sample below the true
delay. Every later sample then counts as queueing. We inferred this and did not trace it. A cycle now runs only the
tasks that were queued before it read the clock.

**Busy processors look like a full link.** Pings wait for both nodes' threads. A live feed that lags by a second turns
into backlog, whose window then shrinks below the live rate. A paced feed may now always send a little more than its
stream grows. All later runs here used a factor of 1.25.

**Too many batches.** Each batch costs every server a frame, a sync and a delivery record, and each site sealed every
millisecond. The interval is now 3 ms for each stream that other sites are writing, up to 40 ms. It costs up to that
much latency in a busy cluster of many sites, also for acknowledgements, and nothing in one site.

**The compiler.** New code paths kept C2 busy 70 s after the start. We recommend C1 alone for short runs on 2 cores and
left the default, since a long-running server should gain from C2. That was not measured.

**Faults** at 12,000 msg/s: a split, one-way loss, a capped disk and clock jumps kept the healthy servers' p99 under
700 ms. A full disk delayed other servers by 4.9 s, which matches the 5 s that a child waits for a parent that looks
rooted. A full server now loses its relay roles. The simulator showed 1.4 s before the change and passes after it; the
run on hosts was not repeated. A rolling restart lost nothing. Its restarts, 5 s apart, overlapped, and a server's own
subscriber waited 3 to 8 s, so it gives no clean p99 for the others.

**Power loss** on all hosts, twice, the second time with one disk wiped. Five recorders ran on a machine that stayed
up, so all their acknowledgements were checked; four lost power and resumed from checkpoints. Nothing was lost or
repeated. The wiped server fetched 3.6 GB and was ready after 40 s. The run's latencies are void: they show recorders
reading 4.7 million earlier messages first. A recorder that starts too late to skip them now warns.

**Local cluster on 8 cores.** The flapping and role runs of `bin/fault-runs` reached load averages of 88 and 30 on such
machines, and were abandoned.

## 28 hosts, 14 sites

The network emulation has 8 sites at most, so we used 7, each with two of ours. Flapping used host routes, as
`bin/flap-links` does. That script is a rewrite of the one that ran; its split times match, but it has not cut links yet.

| Run | Result |
|---|---|
| Flapping, 40 s | Worst p99 469 ms, 634 ms with views; 655 sends refused in the first second after the start |
| The same, cycle interval 5 ms | 582 ms and 872 ms: no gain, so the interval stays |
| Flapping, 10 minutes | 2,195 ms and 2,572 ms; 10 of 61 intervals over 1 s |
| JSON 12,000, warm-up 8 s | p99 1.7 s in the first interval, 770 ms in the second |
| JSON 15,000; incompressible 5,000 | Void: late recorders read earlier runs first |
| JSON 21,000, warm-up 6 s | 1.9 s, then 514 ms. New recorders need about 10 s. |
| JSON 21,000, warm-up 15 s | 565 ms |
| Incompressible 7,000 | 397 ms |
| Role faults | A bug in the fault script injected none. This is the run without faults, although its declared splits exempted up to 15% of the messages, whose p99 was 159 ms. |
| Role faults again | 8 of 12 under 1 s |

At only 2,000 msg/s a host is 55 to 85% busy: a server sends 900 to 1,500 control frames a second, and the profile is
flat, with `writev`, `fdatasync` and `recv` on top. At 12,000 msg/s a hot server's profile adds 14% for zstd.

## Open after these runs

[Rerouting](rerouting.md) and [failover in a hot site](hot-site-failover.md) continue from here.

- Flapping misses both latency targets. Seconds without faults have 145 to 400 ms on these hosts. By reading, a reroute
  costs 110 ms of detection and two round trips, and other streams wait for it through their dependencies. The tail
  above 1 s is not explained.
- The even merge took 35 s for 15 s of backlog, and live p99 reached 3.5 s in the second after the views merged. Four
  more view changes followed in 5 s.
- A hot site sends to every other site itself, so a small one sends 5 times what it receives. A binary tree with few
  streams gives up to 2.3. Neither has been measured with large sites.
- A killed server of the hot site needed about 20 s to catch up.

## Figures of these runs

One server and one recorder on each virtual machine of 2 AMD EPYC cores and 8 GiB, with the C1 compiler alone, fsync on
and TLS off. Disks append and sync 1 MiB at 180 to 500 MB/s. One TCP connection carries 50 to 60 MB/s inside a site
and 23 to 30 MB/s at 80 ms, through tunnels that use the same cores. Speeds differ by up to 2 times between machines.
The first site sends half. JSON compresses 3.7 times. Each figure is one run, and no run violated a safety promise.
The hosts' clocks were not synchronized, which [inflates these latencies](rerouting.md).

### 28 hosts as 14 sites

Round trips are 20 to 80 ms, except that the sites form 7 pairs with no added delay inside a pair.

| Load | Result |
|---|---|
| JSON, 2 KB | At least 21,000 msg/s, at p99 565 ms; no higher rate was tried |
| Incompressible, 2 KB | At least 7,000 msg/s, at p99 397 ms: 14 MB/s to each disk, and 51 and 62 MB/s out of the hot site's two servers |
| Sent to received | 0.3 to 1.3, but 3.4 to 5.5 in the hot site |

The limit is the hot site's uplink: its two servers send its traffic to all 13 other sites.

| Fault, at 14,700 msg/s of JSON | Worst live p99 | Recovery |
|---|---|---|
| None | 420 ms | |
| Even split for 15 s | 3.3 s | 179,000 messages in 35 s |
| One site alone for 15 s | 676 ms | 222,000 messages in 9 s |
| Power loss on one site for 7 s | 358 ms at the other sites | One view 27 s after the restart |

The longest delay of any message between healthy servers, at the same rate. Each site's two servers share all roles.
The target is 1 s.

| Faulty server | SIGSTOP for 3 s | Disk stalled for 3 s | SIGKILL and restart |
|---|---|---|---|
| Leader, gateway, standby | 493 ms | 794 ms | 446 ms |
| Sequencer, gateway | 909 ms | 491 ms | 1,630 ms |
| Hot site, first server | 1,171 ms | 851 ms | 978 ms |
| Hot site, second server | 1,867 ms | 970 ms | 3,997 ms, before the first had rejoined |

Flapping for 10 minutes at 80 ms and 2,000 msg/s. Every 1 to 5 s a fifth of the sites split off and a tenth of the other
links break. p99 is that of the worst server in each 10 s interval, between sites that some path connects.

| Measure | Result | Target |
|---|---|---|
| p99, median and worst interval | 512 ms and 2,195 ms | 250 ms |
| The same with views | 688 ms and 2,572 ms | 1 s |
| Views a minute | 96 | 30 or more |
| One view after the last heal | 3.8 s | 5 s |
| Live heap and token length at one server, 6 samples | 45 to 58 MB and 62 to 236 characters, with no trend | flat |

### 9 hosts as 3 sites

Round trips are 40 to 80 ms. These runs used a cycle interval of 3 ms in place of 0.5 ms.

| Run | Result |
|---|---|
| JSON at 30,000 msg/s | p99 676 ms; sent to received up to 2.1 |
| 120,000 msg/s offered for 20 s | 1.8 million accepted, and all delivered 16 s after the load ended |
| A split of 15 s, at 12,000 msg/s | p99 323 ms in the worst second |
| One-way loss between two sites | 671 ms |
| A disk capped at 2 MiB/s | 249 ms at the other servers |
| Clocks 3 hours ahead and behind | 184 ms |
| Power loss on all hosts, twice, with one disk wiped | Every server delivered the same 590,560 messages, once |
