# First runs on separate machines

Until these runs Meridel had only run on one machine and in the simulator. The hosts have 2 cores, and their network
tunnels and disk driver take another 0.4 of a core. Hardware and final figures are in `docs/multi-host.md`. No run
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

## Open

- Flapping misses both latency targets. Seconds without faults have 145 to 400 ms on these hosts. By reading, a reroute
  costs 110 ms of detection and two round trips, and other streams wait for it through their dependencies. The tail
  above 1 s is not explained.
- The even merge took 35 s for 15 s of backlog, and live p99 reached 3.5 s in the second after the views merged. Four
  more view changes followed in 5 s.
- A hot site sends to every other site itself, so a small one sends 5 times what it receives. A binary tree with few
  streams gives up to 2.3. Neither has been measured with large sites.
- A killed server of the hot site needed about 20 s to catch up.
