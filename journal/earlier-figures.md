# Figures of earlier releases and builds

The manual has only the figures of the current release. These stood there at commit d8fd6109, with their methods. A figure without a version is of 0.2.0.
[Live figures](earlier-live-figures.md) and [figures on machines](earlier-figures-on-machines.md) have further ones.

## Merges: method

```
bin/benchmark merge --messages 1000000 --bandwidth 1Gbit --rtt 80ms --plot merge.svg --timeline merge.csv
bin/benchmark merge --sites 3 --bandwidth 400Mbit --link site1:site3=50Mbit \
    --slow-member site2-2 --slow-subscriber site1-1=1000
```

The benchmark cuts the sites into two sides, writes a backlog into each side's logs, starts live traffic (`--rate`), and
heals 6 s later. Links pass through the local cluster's fault proxy.

| Result | Meaning |
|---|---|
| Merge rate | The other side's backlog, divided by the time to its last delivery at the worst subscriber |
| Caught up | When the live messages that queued behind it for 200 ms or more had arrived too, against `backlog / (capacity - live rate)` for all links across the cut. With a slow member, when the backlog had arrived. |
| Live p99 | Between servers that stayed connected; the slow member is left out |
| Wide-area bytes | Into each site, against the stored size of what it lacked. Stored size includes the headers of batches and log records; the ratio to the payloads is printed too. |
| Peak heap | The highest of one sample a second, garbage included |

A backlog has 7 streams that depend on each other, and 10,000 producers whose runs have one message. One subscriber at
each server takes both backlog and live traffic, and checks each message's id, content and causal order. At the end each server's count of delivered
messages must be exact. `--one-way` gives only the first side a backlog. The benchmark also prints the rate of each second, and each receiver's cores for a million msg/s by groups of threads.

The live load first runs for 3 s before the cut, which warms the generator. A run in which it begins 1% of its sends over 100 ms late is rejected, and exits with 1.

```
bin/benchmark merge --railway [--messages N] [--json FILE] [--tls] [--dir /var/tmp] [--full-subscribers 1]
```

`--railway` sets the defaults below, which are those of a long split among 320 servers. Any option overrides them.

| Part | Default | Option |
|---|---|---|
| Backlog | 40 million JSON messages of 2 KB, on one side, in 28 streams and batches of about 60 | `--messages`, `--streams`, `--batch-kib` |
| Sources | One site of 4 servers. Each 64 MiB of a stream is at only two of them, its custodians. | `--sources-per-site`, `--custody-chunk` |
| Receivers | One site of 2 servers, 80 ms away, whose logs of 4 GiB turn over | `--servers-per-site`, `--rtt`, `--set logBudget=` |
| Subscribers at each receiver | 32 that each match 1 message in 10,000, and one to the live traffic and the last message of each stream | `--filtered-subscribers`; with `--full-subscribers`, that one takes everything |
| Live traffic | 5,000 msg/s | `--rate` |
| Each server's JVM | That of a host with 8 cores and 32 GiB, with a heap of at most a 15th of this machine's memory | `--jvm-option` |
| Logs | In `/dev/shm`, where they take about 55 GiB | `--dir` |

The merge ends when every subscriber at every receiver has all its matches. Without filtered or full subscribers, the rate of each second is unknown.
On 4 cores, use `--messages 1000000 --rate 200 --publishers 1 --sources-per-site 3`, which takes under a minute.

With `--generate` the custodians compute each batch from a seed when it is fetched, so a backlog of any size takes no space. The receivers are unchanged servers.

The proxy carries over 10 million of these messages a second. Like Linux with its default buffers, it lets one connection have 4 MiB in each round trip. The servers of a site connect directly.

`bin/benchmark replay` gives one server such a history, and measures how fast subscribers with those filters read it from the start.

Each run has one virtual machine for its servers, proxy and clients, with logs on tmpfs (`--dir /dev/shm`), fsync on and TLS off unless stated. Without `--railway` there are 2 sites of
2 servers unless stated, 80 ms apart. Lists give every run. Figures without a version are of 0.2.0. Processors differ by up to 2 times between machines. No run violated a safety promise.
Live p99 is that of the worst 10 s interval, and its target is 250 ms.

## Merges: without a cap

`bin/benchmark merge --railway` on 32 AMD EPYC cores. **The targets are missed:** 4 million msg/s, a live p99 of 250 ms, and 1 core of a
receiver for each million. The machine's limit is about 5 million msg/s. All rows are from one machine, and the runs of the first two alternated.

| Version and options | Thousand msg/s | Live p99, ms | The first receiver's cores for a million |
|---|---|---|---|
| 0.4.0, the default of 40 million stored messages | 1,695, 2,564, 2,632 | 692, 385, 287 | 3.3, 2.3, 2.3 |
| 0.3.0, the same | 738, 815, 797 | 436, 356, 434 | 4.7, 4.4, 4.5 |
| 0.4.0, `--generate --messages 200000000` | 3,390 | 317 | 2.0 |
| 0.4.0, `--generate --tls` | 2,083 | 350 | 3.0 |
| 0.4.0, `--generate --dir /var/tmp`, a disk that all servers share | 1,942 | 283 | 2.4 |
| 0.4.0, `--generate --messages 20000000 --full-subscribers 1` | 897 | **5,407** | 4.2 |

A receiver's protocol thread is the limit, at about 3.6 million msg/s. A merge takes 3 s to reach its speed, so short ones are slower. The first run of 0.4.0 was the virtual machine's first, and took 14 s to reach it while it touched new memory.
A subscriber to everything falls behind, so its live messages are late too.

An earlier build of 0.4.0 merged **1 billion messages in 390 s,** in its one run. No subscriber got a wrong message, and each receiver's heap after collections stayed near 700 MB.
Live p99 was at most 344 ms in 39 of its 41 intervals, 590 ms in one, and 1.3 s where the merge ended. With `--rate 50000`, a short merge of that build had 1.9 s at its end.

## Merges: with thousands of publishers

```
bin/benchmark merge --dir /dev/shm --set logBudget=10GiB --messages 6000000 --rate 20000 --payload json --rtt 40ms --publishers 500
```

| Version and cores | Changed options | Result |
|---|---|---|
| 0.3.0 on 12 of a busy machine | | 266,000 and 366,000 msg/s, at a **live p99 of 1.1 and 0.7 s** |
| 0.3.0 on 8, saturated | `--messages 1500000 --set logBudget=2816MiB` | The backlog fell to 280,000 in 55 s, and **stayed near that** until the run was stopped after 260 s. |
| 0.3.0 on 8 | The same with `--rate 5000 --publishers 125` | **Live p99 of 1.1 and 1.5 s** |

Only the first row had a warm generator. A cold one stalls for up to 19 s ([merge-benchmark.md](merge-benchmark.md)) with so many publishers, which counted as latency.

## Merges: against earlier versions

Their benchmark publishes a backlog on both sides: `merge --payload json --rtt 80ms --publishers 500 --messages 1200000`. That of 0.1.0 also ran the servers of 0.2.0.
Three machines of 8 cores each ran all versions, in different orders. The merges took only 10 to 35 s. **On so few cores 0.2.0 is no faster than 0.1.0.**

| Version | Thousand msg/s | Live p99, ms |
|---|---|---|
| 0.2.0 | 98, 121, 93 | 946, 696, 1,212 |
| 0.1.0 | 100, 127, 84 | 696, 324, 1,524 |
| `baseline` (98328bc) | 46, 91, 84 | 1,311, 1,004, 1,622 |

## Merges: over capped links

`--bandwidth 200Mbit --rtt 80ms --rate 2000 --messages 350000`, with incompressible payloads, on 8 cores. The target is 1.15 times the limit of the links.
On busy cores, another process asks for 90% of each core.

| Further options | Times the limit | On busy cores | Live p99, ms | On busy cores |
|---|---|---|---|---|
| None | 1.11, 1.14, **1.16, 1.26** | 1.10, 1.13, 1.15, **1.18** | 93 to 181 | 174 to **320** |
| `--sites 3 --link site1:site3=50Mbit --messages 400000` | **1.40, 1.43, 1.48, 1.82** | **1.47, 1.50, 1.71** | 156 to **254** | **352 to 416** |
| `--flap --messages 200000 --rate 1000` | **1.21, 1.22, 1.22, 1.42** | **1.22, 1.25, 1.37, 1.37** | 54 to **449** | 158 to **354** |

- Connecting takes about 1 s, and delivering the live traffic that queued behind the backlog 2 to 4 s.
- With unequal links the limit is that of both links together. In 0.2.0 a stream took one path at a time, so the merge ran at about the wide link's rate.
- With `--flap` the link is up for 3 of every 5 s. Each heal costs a reconnection, and each cut the batches in flight.

![Live p99 and backlog through a merge of 900,000 messages over 200 Mbit/s, in release 0.1.0](merge.svg)

## Merges: a returning or new server

`bin/catch-up-run` stops one of three servers, and takes the rate at which it catches up without live traffic as its capacity. It then repeats that under live
traffic of half the capacity. The target is that the lag falls at 80% of the other half. Payloads are incompressible, on 8 cores.

| Options | Capacity, msg/s | Share of the spare capacity, % | Duration |
|---|---|---|---|
| `--rate 15000 --bandwidth 400Mbit` | 22,500 to 22,800 | 97, 103, 104 | 33 to 37 s |
| `--rate 10000 --bandwidth 400Mbit --wipe`, an empty disk | 21,300 to 21,900 | 114, 112, 116, 113 | 29 to 31 s |
| `--rate 100000 --absence 15 --cpus 0 --log-budget 7GiB`, one core | 96,000 to 117,000 | 155, 114, 141 | 14 to 20 s |

Shares exceed 100% because the capacity includes a cold JVM's start. Against the link's own 23,900 msg/s, those of the first two rows are 89 to 96%.

The simulator covers slow members, slow subscribers, wrong clocks and unpaced merges.

## Lossy links

`bin/lossy-run` runs two sites of two servers as an unprivileged user in network namespaces: kernel TCP with CUBIC as the default,
MTU 1500, 80 ms, 2 KB messages, TLS off. Each cell is a run of 30 s on an 8-core virtual machine, with 0.2.0 and fsync on tmpfs. The target is 1 s.

| Case | Arguments after the output directory | p99 at the worst server, ms |
|---|---|---|
| 0.1% loss, 2,000 random msg/s | | 181, 191, 305 |
| The same where BBR is refused | `--bbr no` | 786, 791, **1,016** |
| All flows expire every 8 s | `--loss 0 --expiry 8` | 827, 967, **1,016** |
| 1% loss, 30,000 msg/s of JSON | `--loss 1 -- --rate 30000 --payload json --warmup 20s --duration 30s` | 750, **1,237, 2,654 with refusals** |
| The same with random payloads | without `--payload json` | **2,785 or more, with refusals in all three** |

The JSON runs missed only in their first 10 s. On servers that had already carried that rate, a step from 100 to 30,000 msg/s had a p99 of 889 and 901 ms.
See the journal entry [lossy-links.md](lossy-links.md).

## 1,000 servers

Four servers run on each of 250 hosts of 2 cores, in 14 sites with no delay between them, with TLS, no load and `-XX:TieredStopAtLevel=1`. One run:

| Measure | Result | Target |
|---|---|---|
| One view after a cold start | **42 s**, and for good after 82 s. The processors were the limit ([leader-storm.md](leader-storm.md)). | 15 s |
| One view after an even split heals | 3.4 s | 10 s |
| Stability after a send, 15 probes | 1.1 to 2.7 s | 3 s |
| Control traffic of 250 sampled idle servers | Median 4 KB/s, at most 36. While views change, **up to 1,338**. | 100 KB/s |

## Overload

`bin/fault-runs overload`: 4 sites of 4 servers on 6 cores, and the load on 10 more. Other work shared the machine's disk.
Cells cover the intervals of 10 s at 2 and at 10 times the sustained rate.

| Sustained, msg/s | Delivered in overload | Worst p99 from acceptance | Light apps beside a bulk publisher |
|---|---|---|---|
| 23,507 | 34,786 to 43,094 | 487 ms | p99 619 ms, none refused |
| 17,566 | 20,515 to 33,361 | 610 ms | p99 573 ms, none refused |
| 19,472 | 22,535 to 28,822 | 856 ms | **p99 1,229 ms, 288 refused** |

Latency was under 1 s again within 4 s of each overload's end.

## Failure of a role's holder

`bin/fault-runs loaded --log-budget 2GiB`: 2 sites of 4 servers, 80 ms apart, on one otherwise idle 32-core machine, at 186,779 msg/s. Each server of the site that sends 70% fails for 3 s
in turn; together they hold every role. Cells are the longest delay in ms between the other servers' clients, until 15 s after the fault's end.
The target is 1 s. The failed server's own clients move to its peers; neither they nor its subscriber have a limit here.
The one run was stopped before its last fault and its verdict.

| SIGSTOP | Stalled syncs | SIGKILL and restart |
|---|---|---|
| 395, 397, 434, 408 | 287, 254, 358, 252 | 408, 403, 401 |

## Flapping

`bin/fault-runs flapping --duration 60s`: 14 sites of 2 servers on one otherwise idle 32-core machine, with logs on one disk, at 80 ms and
2,000 small messages a second. Every 1 to 5 s a fifth of the sites split off and a tenth of the other links break. Cells are p99 at the worst
server in each 10 s, between servers that some path joined at every moment. A pair counts from 5 s after its heal.

| Run | Median interval | Worst interval | The same for subscribers with views | Over 250 ms |
|---|---|---|---|---|
| 1 | 218 ms | 442 ms | 798 ms | 3 of 8 |
| 2 | 227 ms | 280 ms | 827 ms | 1 of 8 |
| 3 | 319 ms | 716 ms | 761 ms | 7 of 8 |

**On 16 cores of a busy machine, three of three runs fail**, with up to 5.5 s. In the one that was traced, the paced
backlog of a short split took seconds.

A reroute takes about 100 ms until a standby is known to be ahead and one round trip to fetch from it, on top of 40 ms in flight and up to
40 ms until a batch is sealed. Every message that depends on the rerouted stream waits too.
Each of the ten heap samples pauses one server for about 110 ms. See the
attempts ([relative-routing.md](relative-routing.md)).

## Hosts with 2 cores

The JVM's optimizing compiler takes half of a server's CPU time there for over a minute, and a new recorder needs
about 10 s to keep up. Use a warm-up of 15 s, and these options:

| Process | Options |
|---|---|
| `hosts start` | `--jvm-option=` each of `-XX:TieredStopAtLevel=1 -Xms512m -Xmn256m -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages` |
| `hosts record` | `MERIDEL_JAVA_OPTIONS="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xms256m -Xmn128m"` |

## HTTP in a development build of 0.4.0

```
bin/benchmark http --dir /dev/shm --streams 0 --apps 192 --seconds 3 --trials 1 --set logBudget=4GiB
bin/benchmark http --dir /dev/shm --apps 0 --seconds 6 --trials 1
```

On 32 cores, 192 apps that each await batches of 100 messages of 200 bytes published 1.36, 1.73 and 1.71 million msg/s over HTTP, and 1.88, 1.95 and 1.98 million with the Java client. Six Java clients that never wait published 6.2, 10.1 and 12.1 million.

One server sent 10,000 msg/s to 5,000 event streams with a p99 of 17, 12 and 12 ms. Beside a stream to all subjects that was never read, it was 20, 11 and 10 ms.

## The Java client alone

One client of 0.2.0 or earlier against a loopback sink that stores nothing: 2,048-byte messages, no TLS, one 3 s run on a
shared 32-core virtual machine. The sink's one thread was the limit in each case.

| Arguments | Messages a second | CPU for each message, sink included |
|---|---|---|
| `publish 1` | 1,007,000 | 1.9 µs |
| `subscribe copy` | 1,219,000 | 2.1 µs |
| `subscribe borrow` | 1,085,000 | 1.9 µs |

```
mvn -q -pl meridel-client -am test-compile
java -Xms1g -Xmx1g -XX:+AlwaysPreTouch \
  -cp "meridel-client/target/test-classes:meridel-client/target/classes:meridel-wire/target/classes" \
  io.meridel.client.ClientBenchmark publish 1
```

## Many subscribers

Filtered subscribers share their readers. These commands start real servers, check
the order and content of every delivery, and exit with 1 on a miss. The figures are of 0.2.0. Of three runs, the first had 12 exclusive cores of a busy machine, and the
others an idle virtual machine of 8. Fsync was on and TLS off, payloads were hexadecimal text, and the log was in the page cache. The p99 is
that of an unfiltered live subscriber at the same server. A single figure is one run on 8 cores.

| `bin/benchmark subscribers` | Case | Result | Release 0.1.0 |
|---|---|---|---|
| `resume` | 1,000 filtered subscribers are 60 s behind 1,000 msg/s of 16 KiB | All in sync after 2.7, 4.5 and 5.5 s. Meanwhile p99 rose from 16, 10 and 16 ms to 69, 131 and 255 ms. | None in sync after 60 s, nor 60 s after the load; p99 3,365 ms |
| `resume --durable --spread 5s` | The same by durable names, arriving over 5 s | 7.5 s after the first arrival; p99 82 ms | |
| `idle --payload-bytes 2048 --rate 2000` | 10,000 idle durable subscriptions at one server, after a split with 4,000 held producers | p99 18, 30 and 70 ms, against 20, 71 and 50 ms without them; no more CPU | With 2,000, on shared cores, the server left the view and stopped answering. The run was ended after 10 minutes. |
| `return --payload-bytes 2048` | One of 3 servers with 333 clients each restarts | 333 each again 13.4, 13.5 and 14.8 s after its start | 492, 507 and 0 after 62 s |

## Consumer groups in a development build of 0.4.0

`bin/benchmark consumers --messages 1500000 --rate 30000` runs two sites of two servers, 80 ms apart, and a group of 256 partitions at one server. Messages are 500 bytes of JSON on 10,000 keys. With skewed keys, the busiest has 7.5% of them.
These are three alternating runs, with all processes on 3 cores of a busy machine, so only the ratios mean much.

| Measure | No partitions | 1 member | 8 members |
|---|---|---|---|
| msg/s, with a listener that sleeps for each message, even keys | | 445, 492, 559 | 2,690, 2,880, 3,532 |
| The same with skewed keys | | 607, 581, 460 | 2,063, 2,751, 2,093 |
| The server's cores at 30,000 live msg/s | 0.34, 0.34, 0.44 | 0.33, 0.35, 0.50 | 0.37, 0.37, 0.52 |
| The server's CPU seconds for a replay of 1.5 million messages | 0.80, 0.97, 0.85 | 0.87, 0.94, 0.86 | 4.5, 4.9, 5.3 |

Partitions cost the server little, but members do: each gets its own copy of the batches, or its own selection. So spread members over the site's servers.
A member at the other site had a message of every partition 0.08 to 0.30 s after its peer was killed, and 3.1 to 3.2 s after it was stopped.

## Retained state

`bin/benchmark retained --dir /dev/shm` publishes a million subjects with 100-byte payloads to 3 servers, and checks every value at each load.
The figures are of 0.2.0. The state counts 409 MB. Servers with 2 GiB of heap and the client shared 8 exclusive cores of a virtual machine whose other cores were
overloaded, with no TLS. The ranges are from three runs.

| Step | Seconds |
|---|---|
| A new subscription, from its connection to its last value (9 loads) | 3.3 to 5.9 |
| The same, just after the server's restart or repair (6 loads) | 2.5 to 3.8 |
| Publishing all subjects, or replacing all values, until every server has applied them | 10.4 to 15.3 |
| A restart from the server's files, until it is in the view | 4.3 to 4.9 |
| A restart that copies a peer's state | 4.6 to 8.3 |

Other traffic costs no more. `meridel bench --rate 100000 --duration 30s` against 3 servers, on an otherwise idle machine of 8 cores, gave this
server CPU time for each message, in alternating runs:

| Payload | Without the feature, µs | With it, µs |
|---|---|---|
| 2 KiB | 30.5, 27.4, 29.8 | 24.0, 28.8, 27.2 |
| 100 bytes | 20.5, 18.6, 17.0 | 19.1, 18.1, 21.4 |

## Reading history

`bin/benchmark clients` connects apps in a ring. Each publishes random payloads in an open loop to a
subject that only the next app, at another server, receives. It checks that nothing is missing or out of
order. Meridel runs on 3 servers of one site, with fsync and no TLS. Mosquitto 2.0.11 is one
broker with no persistence. MQTT is version 5 at QoS 1.

Percentiles are over all apps and a whole trial. Benchmarks has the latencies.

With `--system native --dir /dev/shm --rate 1000000 --payload-bytes 16 --warm-up 6s --duration 8s --replay --set logBudget=2GiB`,
one unfiltered subscriber read history at 5.7 million msg/s (16-byte payloads, one run of 0.2.0 or earlier on a busy 32-core virtual machine).

## MQTT sessions

The figures below are those of 0.2.0, which had no witnesses.

```
B="bin/benchmark clients --dir /dev/shm --set logBudget=3GiB --apps 10000 --warm-up 15s --duration 30s"
$B --system mqtt,sessions --rate 105000,117000,130000
$B --system mqtt,sessions --rate 30000,40000,90000 --qos 2
$B --system sessions --rate 10000 --crash      # kills one server of three; also --qos 2
```

These check every message. Three servers and the load generator share 16 exclusive cores, with 10,000 sessions, 2 KiB messages,
tmpfs and no TLS. Each cell is one step. Those of 30 s ran while the machine's other cores were overloaded, and those of 8 s had a budget of 1 GiB.

| QoS | Step | msg/s | p99, clean sessions | p99, persistent | Server CPU µs a message, clean and persistent |
|---|---|---|---|---|---|
| 1 | 30 s | 117,000 | **1,893 ms**, as the first step | 617 ms, as the second | 86, 86 |
| 1 | 30 s | 130,000 | not run | **1,803 ms** | persistent 79 |
| 1 | 8 s | 130,000 | 596 ms | 668 ms | 86, 86 |
| 1 | 8 s | 150,000 | 980 ms | **1,724 ms** | 78, 78 |
| 2 | 8 s | 30,000 | 45 ms | 349 ms | 246, 284 |
| 2 | 30 s | 40,000 | not run | **1,099 ms** | persistent 246 |
| 2 | 8 s | 90,000 | 330 ms | not reached | clean 115 |

On 8-core virtual machines that also ran the generator, both kinds missed 1 s at 20,000 and 30,000 msg/s and QoS 1, in all six runs of 30 s.
On 16 cores at QoS 1, persistence costs under 2% of CPU time. **At QoS 2 it more than halves the highest rate**: a message waits for three
replicated writes in a row instead of one, and each is slow on busy processors.

When a crash moves 3,333 sessions at 10,000 msg/s on 8 cores, p99 over 30 s is 714, 831 and 920 ms at QoS 1, and 3.3, 6.5 and 7.3 s at QoS 2,
where the cores are saturated. On 16 cores, one run at QoS 2 had 877 ms. Nothing is missing or misordered.

## Memory for MQTT clients

Give a server that has MQTT clients 4 GiB of RAM. The limits on client buffers then add up to at most 0.7 GiB, the log's cache takes
0.25 GiB and sessions up to 0.13 GiB. A subscriber that stops reading holds 8 to 16 KiB of those buffers, and its socket buffer in the kernel.
With `cores` 8 and a heap of 1 GiB, one user held the retained quota, 4,500 stalled subscribers of 1 MB messages, partial frames, wills, durable
subscriptions, groups, requests and 11,800 connections at their limits. The server reached 2.4 GiB resident and 0.6 GiB in its sockets, and
another client's messages took at most 0.9 s (one run on 3 cores).

## TLS

Between two servers on loopback, with 256 KiB batches on 4 connections, TLS lowers the transport's limit from 7.25 to
5.04 GB/s and raises its CPU time from 0.88 to 1.46 s per GB (`TransportBenchmark` in the tests of `meridel-server`,
on a 32-core virtual machine). Benchmarks has the commands for a whole cluster. An MQTT client on the JDK is served by the JDK's slower TLS, which answers all its key updates.

## A local cluster of 322 servers

On a shared 32-core virtual machine, `dev up --sites 14 --servers-per-site 23` was ready after 63 s
(one run). Each idle server had 102 to 105 MB resident, and all of them used 6 cores. Seven proxies carried about
24,000 connections. On 2 cores, `demo` takes 36 s.

## Retention

`AbsenceScaleTest` gives one server the records of two days in which nothing becomes stable, with 10,000 durable subscriptions. From half an hour to two days, its heap stayed at 294 to 323 MB, a checkpoint at 12.5 to 13.6 MB,
a restart at 3 to 6 s, and the longest cycle under 40 ms of CPU time. Custody was 1.06 times the formula. That is one run, on tmpfs and shared cores.

The other figures are of 0.2.0 or earlier. Real processes ran with fsync and without TLS.

| Command | Result |
|---|---|
| `bin/fault-runs absence`: one of 48 servers is down for 8 budgets | No refusal in 5 of 5 runs, on 16 shared cores with a load average of about 100. A site's mean pinned bytes were 1.03 to 1.07 times the formula. The returning server delivered all in 38 to 49 s. |
| `bin/fault-runs full`, on 8 cores | 50 of 50 repeats. Refusal took at most 10 ms, and recovery 1.4 to 3.0 s. With a load average of about 100, one refusal of 100 took over 100 ms: 338 ms. |
| `bin/benchmark --size 2KiB --log-budget 256MiB --trials 0 --initial-warmup 8s --warmup 2s --duration 30s --dir /dev/shm`, on 8 cores | Logs that turn over every 2.5 s: p99 of 62, 34 and 45 ms at 50,000 msg/s. |
| `bin/fault-runs producers`, one run with the smallest caches | Live heap of 38 MiB after 200,000 producers and 44 MiB after a million. A wiped server adopted their marks and caught up in 10.1 s. |
| `bin/simulate --full-logs --seeds 1..2000` | All pass, with a recount of one server's counters in every 110 ms. |
| `RefusalScenarioTest`, simulated | Refusal at 78% pinned with 64 segments, as at 64 MiB, and at 88% with 128. In a merge of two full sides that takes 18 to 20 s, sends resume after 2.7 to 3.8 s. |
| `ReclaimerTest`, simulated | Freeing 64 segments takes 30,528 steps on the protocol thread in a log of 128 segments, and 30,874 in one of 9,000. |

## The log alone

The log of 0.2.0 or earlier alone, on a 32-core virtual machine that other work was overloading (load average about 70 for the table, 95
to 160 for the rest), one run, 128 KiB batches. Run `io.meridel.server.disk.LogBenchmark DIRECTORY write|backlog|restart|marks`
from the test classes of `meridel-server`.

| | ext4, buffered | ext4, `directIo` | tmpfs, buffered |
|---|---|---|---|
| New files, MB/s | 1,588 | 1,159 | 1,426 |
| Reused files, MB/s | 2,383 | 1,416 | 2,771 |
| Plain overwrite with `fdatasync` each 8 MiB, MB/s | 2,737 | | 3,653 |
| 2 KiB commit in a reused file, p50 / p99 µs | 364 / 1,125 | 357 / 1,051 | 19 / 639 |

On tmpfs, a log of 10 million 160-byte batches restarts in 156 ms with 7 MiB of heap. Five million producers take
21 MiB of heap.

## Fault runs

These runs of 0.3.0 (e99edb4e) had 8 cores of a virtual machine whose other cores were busy, and logs on tmpfs. Their options make them fit that machine, and change no limit.
No check of order, duplicates or loss failed. Several hosts has larger runs of 0.2.0.

| `bin/fault-runs` | Result of each run |
|---|---|
| `rolling` | Passed: the worst interval had a p99 of 313 ms. |
| `loaded --log-budget 1280MiB` | Passed at 34,043 msg/s: the longest delay in 12 faults was 819 ms. |
| `flapping --sites 7 --rate 1000 --duration 3m --log-budget 512MiB` | Passed with 54 views a minute: the worst interval had a p99 of 552 ms, and 667 ms with views. |
| `held --sites 4 --rounds 2` | **Failed:** the merges took 5.2 to 9.4 s, but live p99 was up to 1.9 s in three of the four rounds. |
| `overload --log-budget 640MiB` | **Failed:** 16 servers on 4 cores sustained 4,036 msg/s. At 10 times that, the view changed, and sends were refused for 9 s afterwards. The other limits held. |

In one soak of 60 minutes with 0.2.0 on shared cores, the heap of a server rose to 49 MiB while its log filled, and stayed there for the last 30 minutes. Tokens had at most 11 entries, and
p99 was 59 to 282 ms in each 5 minutes. The streams in memory grew from 21 to 219 with 185 restarts. The absent server delivered 365,301 messages in 79 s.

## Simulated figures

All have 14 sites unless stated, round trips of 20 to 80 ms, and modelled CPU time. Each figure is one seed of 0.2.0.

`ScaleScenarioTest`, with 140 batches a second:

| Servers | Cold start | Control bytes/s of a server, mean and highest | Delivery p99 | Stable everywhere | One view after a heal |
|---|---|---|---|---|---|
| 320 | 2.1 s | 34,669 and 79,054 | 82 ms | 1.2 s | 2.1 s |
| 1,000 | 3.8 s | 40,813 and 91,557 | 87 ms | 1.2 s | 3.1 s |

`SlowCpuScenarioTest`: the time from the end of the slowdown until there is one view, one leader in each site, no refusal and no message later than 1 s.

| Servers | Messages/s | Recovery |
|---|---|---|
| 140 | 3,500 | 5 s |
| 320 | 3,200 | 6 s |
| 1,000 | 1,000 | 5 s; stopped before its final checks |

`LongAbsenceScenarioTest` with `-Dmeridel.duration=8h`: 7 servers at 3 sites, one absent, a cut every 1 to 5 s and a restart every 10 s, each of which adds a stream.
The mean cycle stays at 133 µs and the longest at 16 to 19 ms. The estimated heap of a node grows from 1.7 MB after one hour to 4.6 MB, or 1.1 KB for each stream, so **the test's
requirement of a flat heap is not met**. Its default of two days has not been run.

`HeldCrowdScenarioTest`, 10 sites of 2 servers: 10,000 held producers converge in 1.9 s with a live p99 of 144 ms after passed tokens, and of 187 ms after a failover.

`bin/simulate --seeds 1..100000` took 9 hours of CPU time on a build from before the last fixes of 0.3.0, and 12 seeds failed. Eleven with overload recovered late, which is the known issue K29.
The other one, 90997, passes since the fix of simulation-4 ([bugs/simulation-4-holder-has-not-delivered.md](bugs/simulation-4-holder-has-not-delivered.md)).

## Verification: result of 0.3.0

An independent tester, a model, wrote another recorder and checker, which are not part of the project. It ran twice for 3 minutes, before the last fix of 0.3.0, which concerns only a malformed MQTT property.
Three sites of two servers, 30 ms apart and without TLS, shared 4 saturated cores with about 250 msg/s of plain, named, retained and MQTT messages.
The faults were cuts, flapping, kills of one, a site and all, pauses, wipes, drains, a disk replacement, and added and retired servers.

| Messages | Checks | Lost, repeated or reordered | Wrong retained values | Missed limits of time |
|---|---|---|---|---|
| 49,353 | 2,035,327 | 0 | 0 | 5, with a p99 of up to 3.3 s |
| 42,800 | 1,783,356 | 0 | 1, the known issue causal-4 | 8, with a p99 of up to 8.7 s |

The checker takes causal order from its own vector clocks, and found each of the violations that it planted in these records. Its load avoids the known issues ordering-1, ordering-8, K11 and K23.
It allows repeats at QoS 1 and at a durable subscriber that moves, an announced `cursor_trimmed`, a lost MQTT 3.1.1 session, and `CONCURRENT` for ordered tokens.
It does not cover power loss, full logs, wills, retained MQTT messages, access, or scale.

## Verification: result of 0.2.0

**Nothing was lost, repeated or reordered, but 10 of the 36 checks failed,** on time limits and availability.

Nine servers of 0.2.0 at three sites, 40 to 80 ms apart, and their nine recorders each had a virtual machine of 4 cores. TLS and fsync were on, and settings
were the defaults, so budgets were 6 GB. Clients sent 9,787,134 messages in 31 minutes (seed 68716194), and all logs turned over. These 5,300 msg/s
took 45 to 75% of the busiest server's CPU time; the sustained rate was not measured. The run predates the last changes to admission, merges and retention.

The faults were 22 cuts, 11 flapping, one-way or degraded links, 25 kills, 5 pauses, 4 power losses (one of all servers), 3 wipes, 27 damaged files,
a full disk, 3 slow disks, and 4 floods of 177 MB/s. A tenth server was added and retired, and one server's budget was lowered to 1 GiB.

| Check | Requirement | Cases | Failed |
|---|---|---|---|
| `P1` | An acknowledgement names two servers that were running and reachable | 9,456,604 | 0 |
| `P2` | An acknowledged message is in each final log or, if that is trimmed, was delivered | 85,109,436 | 0 |
| `P3`, `P5` | No delivery precedes or skips a transitive predecessor | 340,189,907 | 0 |
| `P4_ONCE`, `CONTENT` | Each delivery is the first, is intact and matches a filter. A durable subscription may repeat after a wipe or a move. | 340,294,278 | 0 |
| `P4_ORDER`, `P4_COUNT` | A replay has the live order, and `deliveredCount` falls only at a wipe | 6,964,158 | 0 |
| `P6` | p99 from the scheduled send is under 1 s, for each healthy server and 10 s | 1,478 | **161** |
| `P7` | Each open subscription ends with every matching message | 313,181,156 | 0 |
| `P8` | Every server has what is reported stable | 593,312 | 0 |
| `P9_REFUSAL`, `P9_BUDGET` | Nobody gets a refused message. A log fits its budget, or a lowered one within 5 s. | 273,704 | 0 |
| `P10` | An isolated group stores and delivers each send within 5 s | 570,465 | **9,293** |
| `P11` | Messages arrive without a link to their origin | 2,643 | 0 |
| `P12` | Servers that move together deliver the same set | 615 | 0 |
| `VIEWS`, `SENDING_VIEW` | Views, transitional views and recovered marks agree | 85,957,317 | 0 |
| `MEMBERSHIP`, `GROUPS` | A healthy component is its view and its group | 14,495 | **1,131** |
| `TOKENS` | Comparisons agree with causal order | 26,943 | 0 |
| `HELD` | A new producer's send after an unreachable token is stored as held within 5 s | 22,142 | 0 |
| `OVERLOAD` | During a flood, other producers' messages arrive within 5 s | 98,578 | **33,261** |
| `PRODUCERS` | A reused name and number gets a new id, and a resend the same | 82,208 | 0 |
| `SESSIONS` | A subscription ends only by trimming or a fault. One that stays at its server must first lag by half of the unpinned budget. | 129 | 0 |
| `FILTERS`, `RETIREMENT` | A durable subscription refuses other filters, and outlasts its server | 1,015 | 0 |
| `QUIET` | A cursor without matches advances, and never pins half of the log | 1,167 | **1** |
| `STATE` | A retained state is the result of the messages before its live ones, and final states are equal | 5,019,173 | 0 |
| `STATE_AGE` | A healthy server gives it within 5 s, with what its view had acknowledged | 207,177 | **11** |
| `MQTT_RESUME` | Only a fault fails a CONNECT, and only trimming loses a session | 4,712 | **73** |
| `TAKEOVER` | A session's move ends its previous connection within 5 s | 2,248 | **2** |
| `WILLS` | A move publishes no will | 2,192 | 0 |
| `ROSTER` | An added server joins all views, and leaves when retired | 18 | 0 |
| `RECORDS`, `COVERAGE` | Every client worked, and healthy servers gave their status | 16,546 | **2** |

| Failure | Observation |
|---|---|
| Slow merges: most of `P6`, `P10`, `MEMBERSHIP`, `GROUPS` and `MQTT_RESUME` | One view formed 25 s after all sites were isolated for 30 s, and 98 s after a split of 90 s with a flood and later link faults. One server left its own site's view for 22 s. `P6` reached 34 s, and counts messages that wait for backlog as late; its median was 233 ms. In one interval, sends were refused or missing. |
| `OVERLOAD` | The other producers' p99 was 5.3, 16.2, 13.6 and 2.0 s in the four floods. |
| `TAKEOVER` | The server with 1 GiB was damaged and then paused for 7 s. It rejoined 41 s later, and only then closed two replaced connections. |
| `QUIET` | An idle subscription pinned 55% of that log, 14 s after its budget was lowered. |
| `STATE_AGE`, `COVERAGE` | Requests failed. Five were at a server whose link to its recorder was throttled too. |

The QoS 2 subscribers that move between sites could not keep up with 1,300 msg/s, and lost their sessions to trimming 30 times.
Slow subscribers also pace a merge, which is the likely but unconfirmed cause of the slow merges.

## Verification: local runs

These runs of `bin/audit-local` had 8 saturated cores, and builds of 0.3.0 that lack the fix of time-8 ([bugs/time-8-spilled-duplicates-stall-server.md](bugs/time-8-spilled-duplicates-stall-server.md)). No message was repeated, reordered or skipped, and **all missed limits of time**.
The machine's load decides how many faults fit into a run. In the last three, the recorder followed a durable subscription's redirect, and two of them took thread dumps.

| `--seed`, `--minutes`, `--log-budget` | Late intervals in `P6` | Failed besides `MEMBERSHIP`, `GROUPS` and `MQTT_RESUME` |
|---|---|---|
| 1993183711, 10, 512MiB | 64 of 503 | `STATE_AGE` |
| 713377010, 10, 512MiB | 27 of 500 | `P10`. `P7`, for clients of one wiped server (time-7). |
| The same | 198 of 503 | `P10`, `SESSIONS`, `QUIET`, `TAKEOVER`, `STATE_AGE`, `COVERAGE`. `P7`, for an MQTT session that was still behind at the end. |
| The same, with other load on its cores at the end | 219 of 507 | `P10`, `SESSIONS`, `QUIET`, `STATE_AGE`, `COVERAGE` |
| 713377010, 8, 256MiB | 145 of 416 | `P10`, `QUIET` |

## Verification: upgrades

`bin/upgrade-run` passes from 0.3.0, with complete and with trimmed logs. Four servers with TLS are killed in a split and upgraded.
History, cursors, tokens and durable subscriptions are then exact with the old and the new client.

`bin/half-site-upgrade-run` passed three times from 0.3.0. Each run had about 2,200 messages, of which about 400 were held until the merge, and none was refused, lost or reordered. One was repeated at QoS 1.

The fault runs include a rolling upgrade between two feature levels.

## Verification: not verified

These rest on the project's other tests.

| Area | Claims |
|---|---|
| Scale | All rates, over 10 servers, and splits of hours |
| Logs | `budget_full`, which this run did not reach; the size on disk; which servers keep which copies; damaged checkpoints and manifests |
| Clients | The latency of moving, filtered and MQTT subscribers; trimming of moving ones; refusal codes and limits; `CONCURRENT` |
| MQTT | QoS 0, RETAIN, will delays, persistent MQTT 5 sessions and WebSocket |
| Operations | Declared losses, backups, moved servers, the retained quota, permissions, metrics and estimates |
