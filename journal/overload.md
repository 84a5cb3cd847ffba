# Overload on a disk

## Problem

Five servers on one ext4 disk, offered 300,000 msg/s, once passed 52,000, and a repeat timed out. Three servers reached half
of the disk's bandwidth.

All runs below had 5 servers with a 3 GiB budget and the generator on 16 cores, offered 400,000 msg/s of 2 KiB. Other work used
the machine's other cores, and at times the disk, which took 2.3 to 3.2 GB/s. Each second we read `/sys/block/*/stat` and
counted each server's new segment files. Figures are the throughput at the worst server. No check failed.

## Freed segments were deleted, not reused

The device wrote 1.8 GB/s and *discarded* 1.0 GB/s. Under overload a checkpoint is a chain of syncs that each wait behind the
log's writes, and took about 0.7 s. Segments were then freed up to eight at a time, but only four files were kept for reuse. The
others were deleted, on the thread that also prepares the next segment, and their replacements needed new blocks and new pages.

| Attempt | Discarded GB/s | msg/s |
|---|---|---|
| None | 1.0 | 168,948; 168,803 |
| No limit of four; delete only the files within six segments of the budget | 0.7 to 1.2 | 183,190 |
| Also count a queued deletion as done, since each one seemed to cause the next (with `cores=6`) | 0.5 to 1.2 | 168,223 |
| Keep that margin only while compactions copy; separate queues for deletions and for the manifest | 0.01 | 261,772 |

The first two failed because an overloaded log's room swings by more than the margin. The third changes the rule and the
queues together, and they were not measured apart. Alternately, after 15 s of warm-up, for 8 s:

| | msg/s | Server CPU µs/msg |
|---|---|---|
| Before | 193,649; 186,894; 194,568 | 36.8; 33.6; 35.1 |
| After | 268,645; 233,299; 305,490 | 30.4; 31.2; 29.7 |

The first version kept the margin only during a copy. `RetentionScenarioTest` then saw refusals, most likely because free files
took the space between two copies. The margin now stays while the log has any compacted segment.

## A server that fell behind never caught up

That was not yet the collapse. One warm-up showed a server alone in its view for 12 s, so we stopped one for 4 s with SIGSTOP.
This gave 49,292 msg/s, the original figure.

A server that is 3 s behind leaves the view, and all its streams become backlog. Backlog's credit shrank while syncs took over
50 ms, which on a saturated disk they always do. With 1 MiB of credit the server stored about 50 MB/s of streams that grew by
350 MB/s. Stability stopped, so the others began to copy custody out of each segment, which loaded the disk further.

The credit's minimum now rises until the transfer is 5/4 of the streams' growth. Alternately, in the 15 s after the pause:

| | msg/s |
|---|---|
| Before, with reused segments | 31,936; 29,117; 20,985 |
| After | 65,615; 75,051; 71,626 |

One run of 25 s gave 99,542, and one with the later pacing of backlog inside a site 77,918.

The server now stores nearly as fast as the others, but this is still far below 260,000. These logs hold about 4 s of traffic, so
the pause alone starts the copying, and all five servers then append at half their usual rate. The server caught up only when
the overload ended. A default budget holds minutes of this traffic; the disk had no space to run that. Slowing all publishers
for the slowest server would restore the rate, and was not built: one bad disk would then delay a whole site.

## What remains

With reuse, the device is busy over 95% of the time. Three servers caused 400 to 480 cache flushes a second, one for each 5 MB,
against one for each 11 MB in the probe. Every segment costs several: its header, its name, its index and its share of checkpoints
and manifests. Doubling the budget, and so the segments, did not help: 353,632 msg/s against 372,341, one run each on the shared disk.

## Five servers on ext4, again

At `ace8e95` five servers passed only 105,000 msg/s, where `562eb29` had sustained 210,500. Three servers had passed 363,000 a few minutes
earlier. We tried both versions alternately, but all four runs hit their timeout of 60 s before a first result, two of them still in the disk probe.
That suggests a throttled device, and does not exclude a regression. [machine-noise.md](machine-noise.md) has the later comparison.
