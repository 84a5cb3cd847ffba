# The live path's limits

All runs had 3 servers and 2 KiB messages on a 32-core virtual machine, unless stated. `docs/benchmarks.md` has the
comparison with Kafka and JGroups, and [tls.md](tls.md) the cost of TLS.

## The collapse under overload was mostly the measurement

Offered 700,000 msg/s, a cluster seemed to deliver 139,000 or less. The guesses were refusals, a lagging server and
failover storms. A reproduction on a loaded machine reported 0 msg/s, with no refusal and 2,535,597 messages delivered
at every server.

The reported rate counted only messages *scheduled* after the warm-up. An overloaded generator sends in schedule order
and stops 1 s after the end, so it spends the measured time on the warm-up's messages. A cluster that passes 500,000
msg/s through a 10 s warm-up and a 4 s trial at 700,000 scores about 125,000. CPU time was divided by the same count.
Reports now also give the throughput, and divide CPU time by all arrivals.

Measured that way, throughput sags under overload but does not collapse: 671,591 msg/s when offered 776,307 and 637,819
when offered 885,126; on another machine 536,699 at 619,944 and 428,959 at 805,927. One trial on a heavily contended host
fell to 106,619, for a reason that was not established.

Two real effects remain:

- Publishers are not slowed for a subscriber. One that lags by the whole log budget ends with `cursor_trimmed`, as seen
  with a 2 GiB budget.
- A new virtual machine wrote to tmpfs 6 to 8 times slower in its first run ([baseline.md](baseline.md)).

## Random payloads: the subscriber's I/O thread

At 650,000 msg/s that thread is about 80% busy, 87% of it in system calls: 26% the copy into the kernel, 24% loopback
softirqs and 11% page allocation. The node's thread is about half busy, and `RecordCodec` was about 6% of it in a TLS run,
so the codec was left alone. A lagging subscriber's reads take about 18% of a server's CPU time, on other threads.

**Failed: separate I/O threads for peers.** About a tenth of the busy thread's time was other connections' reads. With a
second group for peers, the sustained rates were 230,626, 562,896 and 614,933, against 381,393, 410,775 and 611,023
without it, run alternately on a contended host. The best runs are equal, so the change was dropped.

Not tried: one subscription over several connections, which is what Kafka's three consumers for each server have.

## JSON: the client's decompression

Meridel reached only 374,386 msg/s on JSON, at half of the disk's bandwidth. That is 767 MB/s, near what one core
decompresses, and the listener's thread did it. `BatchPrefetcher` now opens up to three queued batches on other threads.
It starts only when batches are queued, so an idle subscriber has no extra hand-over.

`bin/benchmark --payload json --log-budget 4GiB --size 2KiB --warmup 1s --duration 4s --trials 3 --latency-rate 300000`
on ext4, on a machine that ran nothing else, alternately:

| | Sustained msg/s | p50 ms at 300,000 | p99 ms at 300,000 |
|---|---|---|---|
| Without | 394,874; 368,135; 423,634 | 36.6; 35.3; 23.4 | 168; 150; 189 |
| With | 470,181; 439,295; 510,666 | 13.4; 13.9; 11.1 | 127; 128; 96 |

The median gains 19%, and the ranges do not overlap. The whole machine's CPU time in a run rose 13%, with more messages
sent. The next limit on JSON has not been profiled.

## Settings

One run each on a shared machine, so only large differences count, and none of these settles a default.

`--payload json --size 2KiB --warmup 2s --duration 4s --trials 0 --log-budget 2GiB --latency-rate 150000` on ext4 (about
1.4 GB/s synced), before the prefetch, with the load average rising from 21 to 40:

| Setting | p50 / p99 ms | Server CPU µs/msg |
|---|---|---|
| `compression=lz4` | 9.5 / 36 | 47.7 |
| `compression=zstd` (default) | 18.9 / 126 | 42.5 |
| `compression=none` | 815 / 2,867 | 46.7 |
| `compression=none`, `directIo=true` | 4,293 / not sustained | 48.7 |

zstd stays the default because it sends the fewest bytes over wide-area links and keeps the most history in a budget. LZ4
had the lower latency in bursts. Direct I/O lost, as in [log-writes.md](log-writes.md).

7 servers on tmpfs at 15,000 msg/s of random payloads, a rate at which servers share sequencers. The load average rose
from 127 to 164, which probably decided the latencies:

| Setting | p50 / p99 ms | Server CPU µs/msg |
|---|---|---|
| Defaults | 27 / 103 | 645 |
| `streamPerServer=true` | 128 / 692 | 603 |
| `relayFanout=1` | 2,507 / 4,784 | 686 |

Above 8 MiB/s a server sequences for itself anyway, so `streamPerServer` cannot change the highest rate of a small site.

## Runs that the machine's load spoiled

- 5 servers on tmpfs, with the load average rising from 40 to 127 during the run: Meridel 293,881 msg/s, then Kafka
  120,735, then JGroups 68,411. The order favours Meridel, so no ratio follows.
- 10,000 connections at 150,000 msg/s, with a load average near 200: 12,829 msg/s arrived.
