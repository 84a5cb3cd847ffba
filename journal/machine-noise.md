# Three slow results, and what the machine had to do with them

## Problem

Three results had no explanation, and each could have been a regression: five servers on ext4 at 105,000 msg/s where `562eb29` had
210,500, a merge at 137,000 msg/s where it had 225,000, and failovers of over 1 s with logs on disk.

We sampled `/proc/stat`, `/proc/meminfo` and the device's counters every second through all runs below.

## What the machine does

| Effect | Evidence |
|---|---|
| The first use of free memory is slow, apparently because the host has taken it back | While the page cache grew, the disk probe and the servers both wrote 820 to 930 MB/s, and the probe left the device 38% idle. Writing 8 GiB to tmpfs beside a benchmark took 13.2 s, and overwriting it 1.5 and 0.5 s. |
| The host takes processors away for minutes | Stolen time moved between 0.1 and 8 cores at a constant load |
| The device's speed varies | 1.4 to 3.5 GB/s while it was over 95% busy |

To remove the first effect, a script kept 72 GiB in use with tmpfs files, and deleted them as fast as the benchmark allocated. We call that
*warm memory*. It did not prevent all slow seconds on ext4.

## The merge

In its slow part, the merge at 137,000 msg/s wrote 830 MB/s into four logs, which is the first effect's rate. Alternately, with warm memory:

| Code | Merge rate, msg/s | Live p99, ms |
|---|---|---|
| `562eb29` | 227,911; 236,412; 288,444 | 328; 401; 320 |
| `1476b93` | 256,095; 288,259; 236,329 | 247; 246; 320 |

There is no regression.

## Five servers on ext4

Each cell is the sustained rate and its share of that run's disk probe. The newer code ran first in each pair.

| Pair | Newer code | `562eb29` |
|---|---|---|
| Cold memory; other tests shared the older code's trials | 160,842; 73% | 191,292; 81% |
| Warm memory, almost no stolen time | 257,983; 103% | 284,140; 124% |
| Warm memory, 1 to 6 cores stolen | 179,705; 68% | 146,560; 84% |

A cluster of six lightly loaded servers ran beside the last two pairs. With cold memory, both versions passed 94,000 to 97,000 msg/s in the warm-up,
while their logs filled. The run of 105,000 made its first estimates in that state, and its four trials ended at a p99 of 148 ms, far below the
limit. So the code did not halve the rate. The device was over 90% busy in the trials of both versions, and its speed changes between the
probe and the trials, which is how a share exceeds 100%. The older code has the higher share in all three pairs; a difference of 10 to 20% is not excluded.

## Failover with logs on disk

`bin/fault-runs loaded`, with warm memory, chose 140,000 msg/s while nothing was stolen. During its second case stolen time rose to 5 to 8 cores,
and stayed at 3 or more. The slowest message of a second with no fault went from about 110 ms to 300 to 560. Two cases then took 1,098 and 1,245 ms.

Two instrumented runs at 170,000 msg/s provoked more:

- While one subscriber was 2.4 s late, every healthy server delivered every batch within 300 ms of its seal.
- In the second run the late subscribers had 200 to 300 ms of batches queued in the client. Their listeners ran for 12 to 27% of the time, and spent
  about 35% on decompression, mostly waiting for other threads.

So the late messages had left the servers, and waited for processor time in the one process that holds all clients. We had suspected the return of
a server's roles, since the delays follow the end of a fault. That is also when the returning server and its subscriber catch up on the same cores.

A later run on the disk, with cold memory and almost no stolen time, passed all twelve cases at 188,000 msg/s. Its slowest message took 844 ms.
