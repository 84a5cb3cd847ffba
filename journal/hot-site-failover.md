# Failover in a hot site

## Problem

No message of a healthy server may take over 1 s when a role's holder fails at 70% of the highest rate. The setup was 28
machines of 5 cores as 7 sites, of which the first sends half. It sustained 105,000 msg/s of JSON, and at 130,000 one slow
machine fell behind. Each of the hot site's four servers was paused, had its disk frozen, and was killed, at 80,000 msg/s.

## Runs

Cells are the longest delay in ms between healthy servers, for the four servers in turn. Each row is one run.

| Code | SIGSTOP | Frozen disk | SIGKILL | With no fault |
|---|---|---|---|---|
| One stream for each server | 864, 913, 1,449, 2,211 | 946, 509, 581, 765 | 1,441, 770, 1,302, 2,097 | 5,963 |
| Stripes; alternates spread by site | 688, 786, 1,019, 1,794 | 1,376, 380, 606, 460 | 827, 565, 880, 1,187 | 5,603 |
| Also the next three changes; 80 ms between all sites, in place of 20 to 80 | 1,302, 884, 1,019, 1,343 | 1,277, 483, 497, 692 | 1,073, 974, 1,003, 1,630 | 778 |

These runs count a client as healthy by its first server, also after it has moved to the one that fails. That overstates the
later cases of each row.

## Causes

**Clients pile up.** A client stays at the server to which it failed over, so after three faults one server had the whole
site's traffic: one stream of 22 MB/s. A stream has one connection on each link, which carries about 25 MB/s at 80 ms, so
the next fault's queue drained slowly.

| Option | Verdict |
|---|---|
| Clients return to their first server | Not built. That server may be behind or cut off, and each move costs resends and a partial view. |
| One stream over several connections | Not built. It needs a reorder buffer, and leaves the stream with one relay tree. It alone would help a single producer. |
| A busy server spreads its producers over up to four streams | Chosen. Each has its own tree, gateways and connections. |

The first build created the extra writers on demand, inside a loop over them, and a server stopped on the exception. The
simulator's random runs are too slow to stripe, so only the machines showed it.

**The client's timeout stayed doubled for 10 s**, so a second failure in that time took 800 ms to notice. It now halves
after five times its own length.

**A slow path inside a site.** In both runs, two servers of a site without any fault were up to 5 s late for 15 s, while
their two peers were on time. Batches kept arriving, so no stall timeout fired. A server now asks its site when known
batches are 250 ms overdue, and takes the stream from one that has them for 5 s. In the simulator this takes p99 from
over 1 s to under it. It cannot help when all news of the stream comes over the same path. Why the path was slow is unknown.

**Ready too early.** A restarted server counted its recovery towards the 1.5 s in which it looks for its site, and
declared itself ready with no link. It now counts only the time in which it runs.

## A site that destabilized itself

A fourth series had 3 sites, which sustained 200,000 msg/s, and ran at 140,000. Five of twelve cases missed, by up to 8 s. We guessed
that a restarted server's backlog was the cause. The old records refute that: the delays began only once the server was ready.

A fifth run on new machines logged each server's roles, parents and delays for every second. It failed *before* the first fault, with
delays of 18 s. The slowest machine set off a cycle:

1. One sync took over 250 ms, so its peers took its roles away, and returned them 0.4 s later. Each change rebuilt every relay tree.
2. Without the sequencer role it forwarded 35 MB/s of uncompressed runs, which cost more than compressing them, and slowed the next server.
3. The router then replaced its connections. Each of the nine lost connections repeated every request, up to 63 in a second, and each
   request began with 2 MiB of batches.
4. The clients timed out, and all moved to the next server in their lists, which became the slowest.

| Change | Reason |
|---|---|
| A server judges its own fitness and stays degraded for a growing time | Each peer had used its own median, so they could disagree on the trees |
| Lag and pauses degrade a server too | A resumed server had been a relay again while it was 3 s behind |
| A busy server keeps its own stream while degraded | Step 2 |
| Requests are repeated once in a tick | Step 3 |
| Clients try the servers after their first in a random order | Step 4. Giving each benchmark client another list would have hidden it from users. |
| A bypass can be repeated after 0.5 s, and avoids degraded servers | One server had bypassed a slow parent to another, and stayed 4.5 s late |

Together they took that run from 18 s to 1,036 ms, through a SIGKILL at 80% of the highest rate. They were not measured apart on
machines. The first and third each have a simulator test that fails without them.

That run also showed one server taking all gateway roles of the failed one, as the next in each rotation. They are now spread.

The sixth series ran at 125,000 msg/s, on machines that sustained 175,000 and failed at 200,000. Each fault had new clients.

| SIGSTOP | Frozen disk | SIGKILL |
|---|---|---|
| 688, 471, 544, 614 | 585, 598, **1,081**, 831 | 798, 798, 946, 712 |

The miss was caused by the third change. After its disk thawed, the server took its stream back while it still lacked what the other
sequencer had acknowledged. By our reading its clients then waited 400 ms and went to side streams; it sealed 1,445 batches in a second. A server now
keeps its stream, but takes it back only when it is fit, and side streams seal at most every 10 ms.

After SIGKILL, peers had waited 230 ms for two missed pings, although the connections were reset at once. A peer that stays silent
for 60 ms and three round trips after a lost connection is now suspected.

## Open

The seventh series had these changes and those for [large sites](large-sites.md), on new machines with the same highest rate.

| SIGSTOP | Frozen disk | SIGKILL |
|---|---|---|
| **1,097**, 716, 557, 565 | **4,915**, 446, 346, 501 | 741, **1,277**, **1,261**, **1,011** |

It is worse than the sixth: five cases missed. It had no per-second log, so we do not know whether the code or
the machines are the reason. These machines also had seconds over 1 s at 150,000 msg/s with no fault.

In the case of 4.9 s, all other servers saw the same p99, and the thawed server fell out of the view twice. So its own clients' messages were
probably the late ones. The recorder should keep latency by the server that accepted each message, which would settle that.

## On one machine

`LoadedFailoverRun` keeps the failed server's own clients apart for a whole case. Its eight servers, their clients and the proxy share the cores.

| Run | Cores | Logs | Rate, msg/s | Cases over 1 s | Worst |
|---|---|---|---|---|---|
| 1 | 19; other work on the rest | Disk | 159,000, 70% of its search | 1 of 12 | 1,012 ms |
| 2, SIGKILL only | The same | Disk | 158,000, no search | 3 of 4 | 2,310 ms |
| 3, also [less inlining](compiler-time.md) | The same | Disk | The same | 3 of 4 | 1,335 ms |
| 4, instrumented | The same | Disk | The same | 2 of 3, both already before the fault | 1,958 ms |
| 5 | 32; builds on two | Disk | 217,000, 70% | 3 of 12 | 3,211 ms |
| 6 | 32, idle | tmpfs | 195,000, 70% | 0 of 12 | 545 ms |

In runs 2 to 4 the cores were about 87% busy. In the case of run 4 that we read, two healthy servers delivered every batch within 370 ms
of its seal, failover included, so most of the delay arose in the clients' process.

Run 5 wrote 1 GB/s to one device. We sampled it only during the last five cases: the miss among them fell into the one second in which writes
took 9 ms in place of under 1. The miss of 3.2 s began 5 s after the stalled server had returned, with no change of view. A stall of the
device would explain it, and run 6 agrees with that. So would a fault of ours that needs a real disk. [machine-noise.md](machine-noise.md) traces such delays in later runs.

In run 6 the unlimited warm-up put the subscribers more than a log budget behind, and they ended with `cursor_trimmed`. That phase is not checked.
