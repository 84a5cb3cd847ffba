# Reads of held backlog

## Problem

On 88 machines with direct writes a merge ran at 126,000 to 177,000 msg/s, and the receivers' disk readers took 0.31 cores. Transfer may run up to a quarter
of the log, or 4 GiB, ahead of delivery. Benchmarks with logs of 2 GiB never got that far ahead.

## Changes

| Found by reading | Change | Result by itself |
|---|---|---|
| Beyond 512 held batches, a stream cached each header for which a slot had just become free. Delivery then waited for one read in each small gap. | Cached headers are contiguous, and read 128 at a time ahead of delivery. | No wait in `HeldQueueTest`. **No gain in rate was measured**; see below. |
| The first version of that dropped the oldest of the newest headers for each arrival, so the gap grew during each read and never closed. | They are dropped 128 at a time. | Found by that test |
| The batch cache allowed 16 MiB of headers, which with runs of one message is a third of its 512 MiB. | An eighth of the cache | Disk readers fell from 0.22 cores to under 0.05; 704,000 and 794,000 msg/s. One run each, on 16 cores, both with the lower pacing below. |
| Counting a batch's messages allocated 128 of the receiver's 690 to 770 bytes for each message. | One addition for a batch without duplicates | Not measured apart |

## On a disk

Three virtual machines of 8 cores each ran all variants, in different orders. All four servers shared one disk, and the runs took 13 to 20 s.

```
bin/benchmark merge --one-way --payload json --rtt 80ms --batch-kib 48 --messages 3000000 --rate 2000 --without-clients site2-2 \
    --set logBudget=12GiB --set directIo=true --source-set directIo=false --jvm-option=-XX:ActiveProcessorCount=4
```

| Receivers | Thousand msg/s | Live p99, ms | Cores of the readers; of the writer |
|---|---|---|---|
| Direct, headers not read ahead | 191; twice between 150 and 200 | 528; twice over 3,000 live messages were refused | 0.25 to 0.38; 0.06 |
| Direct | 176, 176, 160 | 1,860, 2,064, 676 | 0.28 to 0.37; 0.05 |
| Buffered | 174, 169, 179 | 860, 688, 1,028 | Under 0.05; 0.28 |
| Direct, with `MAX_HELD_BYTES` of 400 MiB | 224, 203, 211 | 823, 647, 2,294 | Under 0.05; 0.06 |

So the guess that header reads set the rate was wrong here. Reading the batches a second time does, and a bound that fits the cache gains 15 to 32%.

**That bound is not the default.** It is divided among all open fetches, live ones included. With 70 of them, half carrying backlog, and 0.6 s from request to delivery, 400 MiB
compute to 350 MB/s, a quarter of what a split of 4 hours needs. It has to grow with the rate of delivery, and must not hide slow members or idle a narrow link. That was not built.

## Tried without a gain

JSON on tmpfs and 16 cores, of which about 11 were busy while other work loaded the rest of the machine. One run each, of 10 million messages.

| Variant | Thousand msg/s | Live p99, ms |
|---|---|---|
| Unchanged | 775 | 438 |
| Grants paced at 1.25 windows for each feedback delay after slow start, in place of 2 | 704 | 428 |
| That, and a target lag of 80 ms | 714 | 428 |
| That pacing, and ZGC. G1's pauses were only 3 to 11 ms. | 617 | 320 |

## The ramp

A trace shows the first batches 0.5 s after the heal. The grant window then grows 1.8 times in each 250 ms, from 768 KiB to over 100 MB, which takes over 2 s. Transfer
is ahead of it throughout. A faster growth would overshoot the subscriber by more than one feedback delay, so it trades the 2 s target against that for live latency. It was not tried.
