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

[striped-delivery.md](striped-delivery.md) removed this limit. Separate threads for peers did pay after that.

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
sent.

## The roofline

With 3 servers a message crosses 6 sockets and enters 3 files. The kernel zeroes, fills and drains a page for each socket.

| Stage | Limit on this machine | In msg/s |
|---|---|---|
| Those copies and their checksums alone, each server's on one core (`bin/benchmark copies`) | | 1,900,000 |
| The disk, overwriting with `fdatasync` | 3.0 to 5.3 GB/s for all servers | 490,000 to 860,000 |
| A server's log writer on tmpfs | About 2.5 GB/s | 1,200,000 |
| A server's protocol thread | 50 to 60% busy at 650,000 | 1,200,000 |
| A subscriber's listener, which reads bytes that another core wrote | 0.8 to 1 µs | 1,000,000 to 1,200,000 |
| JSON: zstd at 7 µs, three decompressions at 2 µs, the generator and checker at 5 µs | 32 cores | 1,700,000 |

At about 700,000 msg/s the servers take 19 µs a message and the load process 11 µs, so 21 to 25 of the 32 cores are busy.
Threads then wait in the run queue about as long as they run. The listeners are 65 to 72% busy, and wait for another 11%.
In a profile, the kernel's copying and zeroing were a third of the busy time, at about 0.4 µs for each pass over 2 KiB;
apart from thread wake-ups and CRC32C, no other function had 3%. The probe is quicker because a block stays in one core's
cache from socket to socket. Giving it 12 MiB of buffers for each thread cost only 7%, so reuse of buffers is not the
difference. A real batch must wait for two syncs, and five threads touch it. Twice Kafka's rate would need the listener at
its limit and a third less CPU time.

On JSON, publishers were served on schedule at 900,000 msg/s while subscribers got 530,000 to 560,000. They caught up at
about 1,200,000 once publishing ended. In a smaller reproduction each listener ran 40% of the time and waited for a core
55%: it competes with the servers' compression, which it would not on a machine of its own.

## Each change by itself

32 idle cores, 15 s of warm-up, trials of 5 s. A figure is one run. "Of" gives the throughput at that offered rate.

| Change | Before | After | Kept |
|---|---|---|---|
| Delivery stripes | 554,000 sustained | 626,000 | Yes |
| Control connections on the protocol thread | See [cycle-moderation.md](cycle-moderation.md) | | Yes |
| Record codecs composed from method handles; 14 small servers on a busy machine, µs/msg | 1,980; 2,122; with C1 only 2,225 | 2,002; 2,066; 2,324 | No |
| 8 I/O threads each for peers and clients, in place of 6 for both | 530,000 of 1,100,000 | 582,000; 557,000 of 1,000,000 | Yes |
| Subscriber windows and queues 4 times as large | 582,000; 557,000; 676,000 | 630,000; 608,000; 605,000 | No |
| Also twice the replication windows and a cache of 512 MiB | 605,000 of 900,000 | 654,000 | No |
| All of these windows, on ext4 | 483,000 of 750,000 | 364,000, with a slower probe too | No |
| Checksum on the receiving thread, not the listener's | 702,000 of 900,000 | 676,000 | Yes: a damaged batch is now requested again |
| 12 batches decompressed ahead, in place of 3; catch-up rate, estimated from the drain | 760,000 | 1,200,000 | Yes |
| Decompression workers that do not sleep between batches; 2 servers on a busy machine | p50 217 ms at 560,000 | 553 ms | No |
| Small incompressible batches assembled on the protocol thread | 500 wake-ups/s and 5% of the CPU time at 50,000 | Encoder threads under 1%; the total did not measurably change | Yes |
| TLS in larger pieces | See [tls.md](tls.md) | | Yes |
| `sync_file_range` after each write, in a plain disk test | 5.0; 5.1 GB/s | 4.8; 5.3 GB/s | No |
| Huge pages for the JVM, µs/msg at 50,000 | 58.7 | 56.3 | No |
| Reno in place of BBR on loopback; 2 servers on a busy machine | 655,000 | 654,000 | No |

Not measured by themselves: reusing zstd's decompression contexts, an untimed park for an idle client's writer, and sending
deliveries of up to 4 KiB in one buffer. Each was 2 to 7% of a profile.

## The measurement

- The disk probe appended to new files and reported 1.2 GB/s, which the log exceeded by half. Overwriting, as the log does,
  it reports three to four times that.
- A new virtual machine delivered 131,000 msg/s in its first run, with cold JVMs and untouched memory. `--initial-warmup`
  now gives every system the same load first.
- Above 15,000 msg/s a generator thread slept for each message, which took up to 2 cores. It now sleeps 500 µs there.

## Runs that the machine's load spoiled

- 5 servers on tmpfs, with the load average rising from 40 to 127 during the run: Meridel 293,881 msg/s, then Kafka
  120,735, then JGroups 68,411. The order favours Meridel, so no ratio follows.
- 10,000 connections at 150,000 msg/s, with a load average near 200: 12,829 msg/s arrived.

## Two runs that led to further work

- 10,000 apps at 150,000 msg/s had a p99 of 143 and 240 ms with 6 shared I/O threads and trials of 6 s. With separate threads
  and trials of 10 s it was 496 and 293 ms, and 2,597 ms on a contended host. See [subscriber-fan-out.md](subscriber-fan-out.md).
- 5 servers on ext4 passed 52,000 of 300,000 msg/s. See [overload.md](overload.md).

## A cache that holds a burst

Near the highest rate, a burst put subscribers more than the cache's 128 MiB behind. Their reads then took up to 16% of a server's
CPU time, which kept them behind. A server with over 2 cores now caches up to 512 MiB. At 450,000 msg/s on tmpfs and 16 cores,
alternately:

| Cache | p99 ms | Server CPU µs/msg | Cores of one server's reading threads |
|---|---|---|---|
| 128 MiB | 1,884; 248; 289; 344 | 16.6; 16.8; 17.0; 16.6 | 0.41; 0.02; 0.08; 0.04 |
| About 480 MiB | 246; 236; 255; 229 | 17.7; 16.4; 15.8; 16.1 | Under 0.02 |

## Tried without a gain

| Attempt | Result |
|---|---|
| Huge pages at 300,000 msg/s, for the heap and then for `malloc` too | 21.8, 21.5 and 21.1 µs/msg, one run each |
| zstd with `minMatch=7` | 3 to 10% less time; the ratio rose 1% on dispatch JSON and fell 1 to 3% on source code |
| zstd with `hashLog` 8 to 12 | No faster, and the ratio fell to as little as 2.8 |
| zstd level -1 | The ratio fell from 3.8 to 2.2, for at most 40% less time |

Not built: `sendfile` or `vmsplice`. The copy into sockets and its page allocation are 14% of a saturated server's time, so that would
not give the missing factor, and TLS could not use it.

## The figures before these changes

Trials of 6 s after 15 s of warm-up, on an idle virtual machine. The present figures in `docs/benchmarks.md` are from a day with
a slower disk, on which Kafka too took up to twice the CPU time, so only ratios compare. Two got worse: the p99 on ext4, which
was a tenth of Kafka's, and that of 10,000 apps. Old and new code were not run alternately in either case.

| Case | System | Sustained msg/s | CPU µs/msg there | p50 / p99 ms at 50,000 | CPU µs/msg at 50,000 |
|---|---|---|---|---|---|
| 3 servers, tmpfs, random | Meridel | 693,243 | 19.1 | 4.8 / 8.2 | 49 |
| | Meridel, TLS | 559,226 | 28.3 | | |
| | Kafka, no fsync | 524,709 | 21.9 | 8.3 / 13.5 | 95 |
| | JGroups, in memory | 706,354 | 11.3 | | |
| 5 servers, tmpfs, random | Meridel | 437,393 | 38.2 | 5.7 / 10.8 | 124 |
| | Kafka, no fsync | 392,724 | 38.0 | 9.6 / 20.9 | 254 |
| | JGroups, in memory | 692,340 | 21.9 | 0.3 / 0.7 | 231 |
| 3 servers, ext4 at 5,487 MB/s, random | Meridel | 446,459 | 14.7 | 6.2 / 11.1 | 55 |
| | Meridel, TLS | 409,492 | 25.8 | 6.6 / 12.5 | 72 |
| | Kafka, fsync | 226,974 | 21.9 | 62.2 / 110.1 | 103 |
| 3 servers, ext4 at 3,693 MB/s, JSON | Meridel | 747,147 | 14.6 | | |
| | Meridel, clients compress | 873,227 | 8.7 | | |
| | Kafka, fsync, zstd | 637,827 | 8.0 | | |
| 5 servers, ext4 at 1,636 MB/s, JSON | Meridel | 323,548 | 27.4 | | |
| | Kafka, fsync, zstd | 392,777 | 15.5 | | |

## A later run on tmpfs

After [the changes to reclaiming](reclaiming-on-slow-disks.md), one run with 3 servers sustained 836,767 msg/s at 14.6 µs each, against Kafka's 471,933 at 29.8 µs.
At 50,000 msg/s, p99 was 13.3 against 13.8 ms, and a message took 79 against 162 µs. Both systems used more CPU time there than in the three
earlier runs, and our p99 had been 8.7 ms. Nothing on the live path was made faster, so we claim no gain.

## With admission control (a22d77b)

Three alternating runs on 32 idle cores, tmpfs, trials of 8 s:

| | Sustained msg/s | p99 ms at 50,000 | p99 ms of cold servers that are offered 200,000 at once |
|---|---|---|---|
| 0.1.0 | 726,000; 749,000; 692,000 | 8.5; 8.6; 8.5 | 1,028; 532; 365 |
| a22d77b | 753,000; 687,000; 745,000 | 9.2; 9.0; 8.9 | 2,040; 2,023; 2,114 |

We first blamed the last column on admission's slow start. That was wrong: a build without admission [had the same 2 s](slow-hosts.md#a-cold-start).
The cause of the difference to 0.1.0 is not known.
