# The baseline

Later versions are measured against the tag `baseline`, commit
`98328bc1c6442c26926d1b563b8eff78b4a3602e`: the first version that did the main job.

```
bin/benchmark --dir /dev/shm --log-budget 8GiB --warmup 1s --duration 4s --trials 3
```

The machine was an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB of memory. Three
servers and the load generator shared it. Logs were on tmpfs, with fsync on and TLS off. Traffic was
the default: incompressible, 100 B to 256 KiB with a mean of 2 KiB, Zipf keys and bursts. All checks
passed in all runs.

The trials are short, 4 s after 1 s of warm-up (5 s at 50,000 msg/s), and three trials bracket the
rate only to between 14 and 30%. `>` means that no trial failed.

## Runs

The two versions ran alternately, the baseline first.

| Version | Run | Sustained msg/s | p50 / p99 ms at that rate | CPU µs/msg at that rate | p50 / p99 ms at 50,000 | CPU µs/msg at 50,000 |
|---|---|---|---|---|---|---|
| `baseline` | 1 | 120,353 | 713 / 934 | 55.4 | 4.45 / 78.3 | 141.6 |
| `baseline` | 2 | 469,830 | 157 / 430 | 23.7 | 2.88 / 7.94 | 133.2 |
| `baseline` | 3 | >561,343 | 494 / 676 | 23.2 | 2.56 / 6.18 | 129.4 |
| `ad226f4` | 1 | >592,835 | 319 / 631 | 20.3 | 4.74 / 9.34 | 95.9 |
| `ad226f4` | 2 | >554,722 | 173 / 416 | 21.7 | 4.22 / 8.32 | 88.1 |
| `ad226f4` | 3 | 595,163 | 204 / 446 | 21.2 | 4.06 / 6.18 | 79.4 |

The baseline's medians are **469,830 msg/s** at 23.7 µs of server CPU a message, and at 50,000 msg/s
a p50 of 2.9 ms, a p99 of 7.9 ms and 133 µs.

## Reading them

- The baseline's first run was the first on a new virtual machine. Its probe wrote to tmpfs at
  2.5 GB/s, against 14.7 to 20.2 GB/s in the other five runs, most likely because the host had yet to
  back the guest's memory. It is not evidence against the baseline.
- The higher sustained rate of `ad226f4` is not established. The other two baseline runs are within
  the search's resolution of it, and its search makes one more overload run, which warms the JVMs.
- The lower CPU time and the higher p50 at 50,000 msg/s are outside the spread. They are the trade of
  [cycle-moderation.md](cycle-moderation.md).

`meridel bench --rate max --warmup 1s --duration 3s --json` was run once against `meridel dev up --sites 1 --no-proxy`,
at a later commit. It ended with exit code 0, no violation and 32,765 msg/s. Other work kept the load average near 190,
so this shows only that the command works.

## `49c2ede` against the baseline

The same command and kind of machine, one run each, the baseline first. The newer generator sleeps less often at high
rates, and its disk probe differs.

| Version | Sustained msg/s | CPU µs/msg there | p50 / p99 ms at 50,000 | CPU µs/msg at 50,000 |
|---|---|---|---|---|
| `baseline` | >577,688 | 20.9 | 2.59 / 5.02 | 124.8 |
| `49c2ede` | 676,513 | 20.0 | 5.02 / 8.58 | 56.4 |

No trial of the baseline failed, so the gain in rate is at most 17%.

## `6708600` against the baseline

The same command with `--trials 4`, on 16 cores while other work used the rest. Three runs each, alternately, the baseline first.
Each version ran with its own generator. No check failed.

| Version | Sustained msg/s | CPU µs/msg there | p50 ms at 50,000 | p99 ms at 50,000 | CPU µs/msg at 50,000 |
|---|---|---|---|---|---|
| `baseline` | 373,999; 224,981; 366,655 | 21.3; 30.9; 22.0 | 3.3; 3.1; 3.3 | 9.3; 6.7; 9.3 | 121; 123; 127 |
| `6708600` | 597,582; 608,920; 555,937 | 14.6; 14.4; 15.0 | 5.8; 5.9; 6.3 | 9.2; 13.1; 10.4 | 78; 80; 88 |

The medians differ by 63%, which overstates the gain: the search's steps are 30%, and the baseline's failed trials delivered
410,000 to 418,000 msg/s. Against those it is 43%. The baseline's second run failed its first trial with cold JVMs, and searched below that.

## `ace8e95` against the baseline

Fixed 2 KiB messages and `--log-budget 4GiB --trials 4` on an idle virtual machine, three runs each, alternately. Only the newer version has an
initial warm-up, which favours it. The baseline's first run was again the machine's first. No check failed.

| Version | Sustained msg/s | CPU µs/msg there | p99 ms at 50,000 | CPU µs/msg at 50,000 |
|---|---|---|---|---|
| `baseline` | 155,121; 586,200; 631,042 | 44.2; 21.6; 21.3 | 6.2; 4.1; 4.1 | 114; 116; 119 |
| `ace8e95` | 709,231; 780,294; 757,083 | 16.2; 15.6; 16.1 | 8.7; 8.7; 8.6 | 50; 54; 50 |

The median rate is 29% higher, and the latency at 50,000 msg/s twice as high. In the same runs, with 15 s of warm-up for every system, Meridel had
1.25 to 1.43 times Kafka's rate. The 1.76 and 1.80 that we had measured with 8 s did not hold.

## Release 0.4.0 against the baseline and 0.3.0

The baseline and c74950d9 ran alternately on an idle virtual machine of 32 cores, each with its own generator. No run failed a check.

```
bin/benchmark --dir /dev/shm --size 2KiB --log-budget 3GiB --warmup 1s --duration 3s --trials 3
bin/benchmark merge --dir /dev/shm --payload json --rtt 80ms --publishers 500 --messages 1200000
```

The column of 0.3.0 is from other runs, which alternated with builds of 0.4.0: [the railway's merge](merge-bottlenecks.md), [the interfaces](live-limits.md) and, once each, [320 machines](range-fetch-on-machines.md).

| | `baseline` | 0.3.0 | 0.4.0 |
|---|---|---|---|
| Sustained, thousand msg/s | Over 608; 595; 618 | | 856; 858; 850 |
| Servers' CPU µs a message there | 21.7; 22.1; 21.8 | | 16.4; 16.9; 16.3 |
| At 50,000 msg/s: CPU µs a message | 116; 112; 117 | | 62; 61; 64 |
| p50, ms | 2.4; 2.2; 2.4 | | **6.5; 6.1; 26.1** |
| p99, ms | 7.3; 3.9; 5.0 | | **187; 20; 219** |
| Merge of 1.2 million, thousand msg/s | 147; 157; 137 | | 308; 316; 317 |
| Its live p99, ms | 1,131; 1,417; 1,458 | | 295; 461; 346 |
| The railway's merge, thousand msg/s | Has no such benchmark | 780; 781; 791 | 2,469; 2,632; 2,286 |
| 12 Java apps on 8 cores, thousand msg/s | | 196; 245; 265 | 276; 296; 269 |
| A durable subscriber that acknowledges each message | | 15; 26; 19 | 278; 321; 288 |
| 320 machines, an even split of 40 s at the peak rate | | Not merged until the load fell | 120 s |

No trial of the baseline failed, so the gain in the sustained rate is at most 44%.
**The latency at 50,000 msg/s is worse than the baseline's.** The p50 of 6 ms is the trade of [cycle-moderation.md](cycle-moderation.md). That trial follows an overload, of 1.35 million msg/s for 0.4.0 and of 0.7 million for the baseline.
The overload does not explain the p99: with `--trials 0`, 49bfb977 had a p50 of 8.5 to 9.2 ms and a p99 of 199 to 213 ms in three runs on another idle machine. **That is not traced.**
So constant a value suggests a timer of 200 ms, such as the wait for a copy in the site, or TCP's retransmission. f177b18b had it too, with 179 to 334 ms.

A comparison of the railway's merge before and after [the concentrators](one-connection-on-slow-links.md) is void: its machine waited for its host about as long as it ran, and five of six merges hit our timeout. The sixth, with them, reached 1.8 million msg/s for 20 million messages.
On that machine two of three latency trials of 49bfb977 had a p99 of 3 to 4 s, and none of f177b18b. The idle machine did not repeat that.
