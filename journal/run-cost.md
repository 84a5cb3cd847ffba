# The cost of each run

## Problem

A backlog of 10,000 producers has runs of one message. Each run was two objects that a reflective codec decoded from the
header and encoded again for the journal, each count of a batch's messages visited all runs, and each mark was a boxed entry.
At 2 million msg/s, a thread has 500 ns for each message.

## Profile before the change

```
bin/benchmark merge --one-way --payload json --rtt 80ms --messages 6000000 --dir /dev/shm \
    --set logBudget=1500MiB --source-set logBudget=16GiB
```

One run of 9.6 s under async-profiler, on shared AMD EPYC cores at a load average below 6: 632,000 msg/s, 1.0 million in its
best three seconds, and a live p99 of 377 ms. The limits below scale each thread's use to one core. They include the fixed cost
of 5,000 live msg/s and of code that is not compiled yet, so they are lower bounds.

| Stage | Cores | Limit, million msg/s |
|---|---|---|
| Source's protocol thread | 0.42 | 1.5 |
| Proxy's busiest thread | 0.23 | 2.7 |
| Receiver's busiest peer thread | 0.09 | 7 |
| Receiver's protocol thread | 0.60 | 1.05 |
| Receiver's segment allocator, tmpfs | 0.35 | 1.8 |
| Receiver's checkpoints | 0.14 | 4.5 |
| Receiver's log writer | 0.11 | 5.7 |
| Two subscribers and the live clients | 3.72 | 2.9 cores for each million of one subscriber |

No thread was saturated on average. The guess that runs take most of the protocol thread was wrong:

| Share of a receiver's protocol thread | Percent |
|---|---|
| Marks and duplicates, `DeliveryState.deliver` | 8 to 11 |
| Encoding the journal record | 9 |
| Waking I/O and disk threads | 6 to 7 |
| Socket writes | 5 to 6 |
| Ticks | 6 to 7 |
| Retention | 5 to 6 |

The clients spend about half of their time in zstd, mostly on prefetch threads already, and 7% in the benchmark's checker.

## Changes

- `ProducerRuns` keeps the runs in one array, with their message count and their encoding. A journal record copies those
  bytes. The format is unchanged.
- `MarkMap` keeps the marks that changed since the last checkpoint in one array. The first lookup of a producer after each
  checkpoint still uses the boxed cache.

## Result

The same command without the profiler, alternating, on shared cores at load averages of 7 to 28. Tests ran beside the first pair.
The two changes were measured only together.

| | Before | After |
|---|---|---|
| Merge rate, thousand msg/s | 500, 531, 682 | 408, 513, 714 |
| Receivers' protocol thread, ns for each backlog message, all its work included | 1,080, 990, 910 | 1,070, 910, 880 |
| Live p99, ms | 395, 328, 373 | 363, 350, 371 |

The merge rate did not improve. The thread's time fell by 1 to 8% in each pair, which is less than the spread between runs. It
was at most 63% busy, so windows or grants probably set the rate.

## Not built

- **Journal records without runs.** They would save 19 bytes a message in the log and in the index. But recovery and cursors
  read the runs from the record, so they would have to read headers instead.
- **Fewer wake-ups**, by one post to each I/O and disk thread in a cycle.
- **Cache for held backlog.** The receivers used 0.22 to 0.27 cores on disk reads, so batches leave the cache before their last use.
- **Reuse of segments.** The allocator's 0.35 cores suggest that a full log allocates new files. This was not traced.
