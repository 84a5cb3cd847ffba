# Fewer, larger cycles under load

## Problem

At 50,000 msg/s three servers used about 120 µs of CPU a message, against 21 µs at 500,000. A
profile was flat. Most samples were in `epoll_wait`, futex wakes and small socket writes: each batch
wakes about a dozen threads on each server, and each wake costs 10 to 20 µs on a virtual machine.

## Options and measurements

`bin/benchmark --dir /dev/shm --log-budget 2GiB --size 2KiB --warmup 2s --duration 4s --trials 5`
on an otherwise idle 32-core virtual machine, three servers, TLS off. One run each, so only large
differences count.

| Variant | CPU µs/msg at 50,000 | p50 / p99 ms at 50,000 | Best trial under 1 s, msg/s |
|---|---|---|---|
| A cycle for each event; seal and client linger 1 ms | 120.7 | 2.8 / 5.7 | 512,000 (666,000 failed; nothing between was tried) |
| At most one cycle in 500 µs | 75.7 | 4.1 / 6.9 | 577,000 |
| That, seal and linger 2 ms, and the parallel collector | 55.2 | 4.7 / 7.9 | 601,000 |
| Kafka without fsync, for comparison | 89.9 | 8.2 / 12.9 | 512,000 |
| JGroups in memory (CPU includes the load generator) | 121.9 | 0.25 / 0.5 | 580,000 |

The third row changes three things at once, so the gain of each is not known.

## Decision

The 500 µs cycle and the 2 ms intervals, with the default collector. That halves the CPU time at
moderate rates for 2 ms of latency. A burst of 16 cycles and the first batch after a pause are not
delayed, so an idle cluster is as quick as before.

With many sites the interval is [now up to 6.5 ms](live-limits.md#the-fixed-cost).

## What failed

- The same comparison on 8-core virtual machines showed nothing (63 to 71 µs with and without
  moderation). Three servers and the generator saturated them, and compilation had not finished.
- Moderation does not raise the highest rate. At 700,000 msg/s the I/O thread that feeds each
  server's one subscriber is 80 to 90% busy, mostly in the kernel's copy and loopback receive path.
- Offered 700,000 msg/s from a cold start with a 2 GiB budget, the cluster delivered 139,000 msg/s
  or less in three runs of three. See [live-speed.md](live-speed.md) for the likely cause, a flaw in
  the measurement.

## Sockets on the protocol thread

The guess was that hand-overs between the I/O threads and the protocol thread were a fifth of the CPU
time. That thread now reads and writes the control connections itself, once a cycle, and on up to 2
cores the live ones too.

7 sites of 2 servers with `cores=2` on 16 cores of a busy machine, tmpfs, no delay between sites,
`meridel bench --rate 4000 --warmup 45s --duration 15s`. Each row includes those above it.

| | CPU µs/msg, all servers | p50 ms | p99 ms |
|---|---|---|---|
| Before | 1,950; 2,093 | 20.2; 17.8 | 53.5; 58.6 |
| Sockets on the protocol thread | 1,980; 2,122 | 16.1; 15.9 | 49.4; 45.8 |
| Small frames share a buffer; the log's end record waits 50 ms, not 5 | 1,988 | 16.8 | 46.1 |
| A cycle every 350 µs for each remote site, here 2.1 ms | 1,672 | 26.4 | 55.0 |

The guess was wrong: latency fell by 15% and CPU time did not move. The profile is flat, and even
trivial functions are slow, which points to caches that are cold after each sleep. Only fewer cycles
helped, so a small server with many sites now runs fewer, at most 3 ms apart.

Three large servers on 32 idle cores and ext4, at 50,000 msg/s:

| | CPU µs/msg | p50 ms | p99 ms |
|---|---|---|---|
| Defaults | 61.0; 60.8; 58.7 | 6.3; 6.2; 5.9 | 11.8; 17.3; 11.1 |
| Live connections on the protocol thread too | 60.5; 59.1 | 6.3; 6.5 | 12.7; 12.2 |
| A cycle every 1 ms | 52.9; 58.3 | 8.8; 8.8 | 15.6; 16.8 |
| Seal and linger 3 ms, one eager run | 56.2 | 7.3 | 21.0 |

None reaches half of Kafka's 96 to 99 µs, and the last two would lose the latency target. The
defaults stay.

## Longer cycles at high byte rates

At 300,000 msg/s the protocol thread took a quarter of a server's CPU time, and a fifth of that was waking other threads or
being woken. The interval now grows from 500 µs at 150 MB/s of appends to 2 ms at 600 MB/s. Three servers on tmpfs and 16 cores,
alternately. The machine's other cores were less busy in the third pair, which shows how much shared caches matter.

| At 300,000 msg/s | CPU µs/msg | p50 ms | p99 ms |
|---|---|---|---|
| 500 µs | 23.6; 21.1; 14.0 | 10.2; 8.6; 7.3 | 129; 81; 51 |
| By byte rate | 21.1; 19.6; 13.5 | 22.7; 21.4; 19.6 | 138; 105; 53 |

We expected more than 4 to 11%: with half the cycles, the thread's time fell only by a quarter. The price is 12 ms at the median,
where bursts already decide the p99. It is the default because a server at such a rate is short of CPU time, not of latency.

## Contended hosts

A saturated host gains more from fewer cycles than it loses by their delay. The signal is by how much the thread's timed wait overruns. The interval
is a multiple of its mean above 200 µs, while a cycle appends under 300 KB. `bin/fault-runs flapping --sites 9 --seed 7 --duration 25s` on 12 cores of a busy machine, one run each:

| Multiple; highest interval | Servers' cores | Their threads that wait for a core | p50; p99, ms | Worst interval, ms |
|---|---|---|---|---|
| None; 3 ms | 8.9 | 15.6 | 96; 860 | 958 |
| 16; 8 ms | 8.7 | 13.8 | 104; 346 | 446 |
| 32; 14 ms | 8.2 | 10.5 | 103; 311 | 434 |

We chose 32 and 12 ms. The tails of single runs vary more than these differences, so only the first two columns show a gain. With 14 sites the median was 25 ms above that of 0.1.0.
Its effect at high rates was not measured.
