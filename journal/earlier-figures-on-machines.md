# Earlier figures on machines

These runs preceded admission control, except for flapping. docs/multi-host.md has the current ones.

One server and one recorder run on each virtual machine of AMD EPYC cores, with fsync on, TLS off, `logBudget=6GiB` and,
except for flapping, `directIo=true`. JVMs have `-XX:+AlwaysPreTouch -XX:+UseTransparentHugePages` and an initial heap of 256 to
512 MiB. Processors differ by up to 2 times between machines. They are the limit: a server takes about a quarter of a busy host's
CPU time, and the recorder, the network's tunnels and the hypervisor take the rest. Receiving, sending and syncing at once, 2-core
hosts pass 60 to 217 MB/s, with a median of 105.

The first site sends half. Payloads are JSON of 2 KB on average, which compresses 3.7 times. Each figure is one run, and none of
these runs violated a safety promise.

## Sustained rate

Trials last 15 s. With 14 sites, round trips are 20 to 80 ms, except that the sites form 7 pairs with no delay inside a pair.
With 3 sites they are 80 ms.

| Servers | Sites | Cores | Highest rate that passed, msg/s | p99 | Next rate | Most sent for each byte received |
|---|---|---|---|---|---|---|
| 12 | 3 | 5 | 175,000 | 602 ms | 200,000: p99 2.2 s | 1.7 |
| 28 | 14 | 2 | 35,000 | 643 ms | 45,000: p99 4.9 s | 6.3, since two servers supply 13 sites |
| 70 | 14, two of them with 23 servers | 2 | 35,000 | 506 ms | Not run | 3.8 |
| 320 | 14 | 2 | 20,000 | 451 ms | See below | 1.8, faults included |

The targets for 320 servers are 150,000 msg/s, 80% of the rate of 28 servers, and 1.5 bytes sent for each byte received. None is met.

**Offered 28,000 msg/s with cold JVMs and no ramp, the 320 servers collapsed, and had not recovered after eight minutes.** The
[changes against that](large-sites.md) have not run at this size. **1,000 servers are only simulated**: the one attempt on
machines [formed no view](leader-storm.md).

## 320 servers under faults

At 20,000 msg/s. All formed one view about 10 s after their start. Power loss and incompressible payloads were not run.

| Fault | Worst live p99 of 10 s | Backlog delivered after the heal |
|---|---|---|
| 7 sites against 7, for 10 s | **1,024 ms** | 150,000 messages in about 23 s |
| One site alone for 8 s | **1,106 ms** | 155,000 messages in 14 s |
| Flapping for 15 s | 872 ms | 10 s |

Two of these exceed the promised 1 s. The merges are limited by the processors, not the links. 28 servers at 25,000 msg/s kept p99
at 852 ms through an even split of 15 s and a site alone for 12 s.

## Failure of a role's holder

`bin/fault-runs loaded`: 2 sites of 4 servers, 80 ms apart, on one 32-core machine. Each server of the site that sends 70% fails for 3 s
in turn; together they hold every role. Cells are the longest delay in ms between the other servers' clients, until 15 s after the fault's end.
The target is 1 s. The failed server's own clients move to its peers; neither they nor its subscriber have a limit here.

| Run | SIGSTOP | Stalled syncs | SIGKILL and restart |
|---|---|---|---|
| 1 | **2,556**, 455, 631, 401 | 179, 360, **2,408**, 253 | 578, 668, 946, 436 |
| 2 | 598, **1,491**, 387, **2,818** | **1,098, 1,253, 1,073, 1,180** | **1,581, 3,064**, 836, 451 |
| 3 | **1,221, 1,958**, 397, 412 | 426, **3,359**, 201, 356 | 416, 354, 344, **4,456** |

**All three runs fail.** The eight logs shared one virtual disk. The first run found a highest rate of 100,000 msg/s, and all used 70,000.
Of the eight misses whose timelines were kept, six came before the fault or at least 9 s after its end. Their cause is not isolated.

## Flapping

`bin/fault-runs flapping --seed N --duration 60s`: 14 sites of 2 servers on one otherwise idle 32-core machine, with logs on one disk, at 80 ms and
2,000 small messages a second. Every 1 to 5 s a fifth of the sites split off and a tenth of the other links break. Cells are p99 at the worst
server in each 10 s, between servers that some path joined at every moment.

| Seed | Median interval | Worst interval | Over the promised 1 s | Over 250 ms | One view after the last heal |
|---|---|---|---|---|---|
| 7 | 236 ms | **3,964 ms** | **1 of 8** | 3 of 8 | 2.8 s |
| 8 | 193 ms | **3,194 ms** | **2 of 7** | 2 of 7 | 2.6 s |
| 9 | 212 ms | 473 ms | 0 of 8 | 1 of 8 | 2.8 s |

**Two of the three runs fail.** A pair counts from 5 s after its heal. In traces on a busy machine, the [paced](../docs/architecture.md#paced-merges)
delivery of a split of 4 s took longer than that. Release 0.1.0 had no interval over 602 ms in three runs of 25 s with seed 7, on 16 cores.

A reroute takes about 100 ms until a standby is known to be ahead and one round trip to fetch from it, on top of 40 ms in flight and up to
40 ms until a batch is sealed. Every message that depends on the rerouted stream waits too.
Each of the ten heap samples pauses one server for about 110 ms. See the
[attempts](relative-routing.md).

## Release 0.2.0: 88 servers at the peak rate

One server and one recorder run on each host of 6 cores, with TLS and `logBudget=6GiB`; half have `directIo=true`. The first of 14 sites has 23 servers
and sends half. The sites form four groups that are 20 to 80 ms apart. One run:

```sh
bin/railway-run ... --apps 2800 --warmup 1 rate:30:300000 steady:60 split:20 steady:70 rate:25:5000
```

| Phase | Delivered at the median server, msg/s |
|---|---|
| 300,000 msg/s offered to cold JVMs | 101,000 after 10 s, then 132,000 to 138,000 |
| 150,000 offered | 129,000 to 140,000; the rest is refused |
| Merge after an even split of 20 s | 89,000 to 165,000. It ends only after the load falls. |

**The run fails.** 24 hosts measured below 150,000 msg/s, and 70 lost over a third of their CPU time to the hypervisor in some 10 s. The slowest were up to 48 s
late and left the view, and most intervals exceeded 1 s among the other hosts too. All 88 servers and 87 subscribers ended with the same 24,446,492 messages.
One subscriber fell about 5 million messages behind and ended with `cursor_trimmed`. A server used 1.3 cores with either kind of write, and the busiest sent 1.65 times what it received.
The [journal](admission-on-machines.md) has runs with a warm-up, in which the median server carried 150,000 msg/s.
