# K29: simulated seeds recover late from an overload, and one keeps a frame (partly fixed)

## Symptom

Found during development: nine of 100,000 seeds failed with 0.2.0. Their numbers were not kept. With later code, seeds 4740, 8332 and 210048
recovered late. All three have links of 500 kB/s, which carried 2.6 to 5.8 times the bytes of all batches.

## Cause

**Late recovery.** On a full link pings are late, so a gateway's preferred parent often seems unresponsive for a moment. The gateway then probed
another server of that site and moved to it, and moved back 200 ms later. Each move requested the batches in flight again, which cannot be recalled,
so the link stayed full. In seed 210048 one batch of 170 kB crossed it eight times. Moves to a standby already avoided a full link; moves after a
probe did not.

**The frame.** A batch that overtook its predecessor waits in a reorder buffer. If the predecessor vanished with its sequencer's disk, the server
forgot the missing range after 5 s, but kept the batch until the idle fetch ended, after 10 to 11 s. The simulator allows 5 s after convergence. A
scripted run shows this with a frame of 142 bytes; the seed had one of 152. That it was the same cause is an inference.

**The simulator** did not report the batches that a failed connection attempt discards, as the real transport does. In seed 8288 that stalled a site for 4.5 s.

## Fix

A probe moves no stream to a remote server behind a full link while the parent has batches in flight. The reorder buffer is cleared with the missing range.
The simulator reports a failed attempt.

**Open:** after the fix, `--seed 306120 --overload` and `--seed 307921 --retained` missed their 12 s. In both, a site had received everything and
held it for its grant. Both have a cache of 8 KiB, so their subscribers read from disks of 5 and 20 ms. That is the documented pacing, which the check's limit
does not allow for. In the second, the sites stayed 0.5 to 1 s apart for the last 4 s, too far to share a view. Granting the last second of a backlog at once
should end that, but would give each subscriber a burst; it was not tried. `--seed 309756 --retained`, with no cache, was paced too. Later changes move these seeds.

Pacing is not the only cause. A later failure (`--seed 740176 --overload`) has unpaced merges and a cache of 8 KiB. Two sites had restarted during a flood, and one
was still catching up after 13 s. Its stream changed parents 27 times, for reasons that were not traced, and a site barrier waited for that site's answer.

## Cost

A stream stays on its detour while the preferred link is full and the detour has batches in flight.

## Tests

`UnusedTransferScenarioTest`. Without the fix, its link carries up to 4.1 MB for 1.4 MB of messages, and 8 of 12 seeds fail.

`DelayBoundScenarioTest.clusterWithSlowDisksAndTinyCachesRecoversFromASplit` is expected to fail, with and without pacing. The same runs pass with a cache of 1 MiB.
It is scripted, since any change of the protocol moves the failing seeds, and it does not show the changes of parents of seed 740176.

At commit e99edb4e, these 11 of the seeds 1 to 100,000 recovered late, and were not traced: 10000, 19660, 33120, 33900, 36792, 44376, 55260, 64388, 77188, 86564 and 98080.
