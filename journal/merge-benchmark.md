# A merge benchmark like the railway's, and where its time goes

## Problem

The old benchmark gave every source all of the backlog, in 7 streams and batches of 500 KiB, and had one subscriber to everything. After a long split
among 320 servers none of that holds: only two custodians have each 64 MiB of a stream, 28 streams seal batches of about 60 messages, and apps have narrow
filters. It measured 0.3.0 at 964,000 msg/s on 32 cores. `merge --railway` measures the same release at 451,000 to 656,000.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How do only the custodians get a chunk? | Write all to all, let them deliver, then lower the budget: twice the space and minutes. Craft a checkpoint: it depends on every part's snapshot. | Each source gets its custody, the first batch of each stream, one delivery record with a summary of each stream, and a trim record. Recovery does the rest. 40 million messages take 34 s and 47 GB. |
| When has a server delivered all? | Poll `deliveredCount`: it includes live traffic, and a status costs the protocol thread. Trust the filtered subscribers: their last match is up to 10,000 messages before a stream's end. | Each stream ends with one message that the live subscriber's filter matches. The count is checked once, at the end. |
| Which subjects? | Zipf keys make some filters match far more than others, and would favour a cache of subjects. | 10,000 keys in turn, with random keys for the subscribers. 17.5% of the batches have a match. |
| Does the proxy carry a site's own traffic? | It did, so a relayed byte crossed it twice. | No. Only the links between sites have faults here. |

## Is the harness the limit?

| Part | Measured | Needed at 5 million msg/s |
|---|---|---|
| Proxy at 80 ms, 128 connections, 32 cores | 6.9 GB/s on 7.7 cores; on 5 cores, 4.9 GB/s on 2.6 | 3.0 GB/s |
| Proxy, the 32 connections of one pair of servers | 1.86 GB/s on 1.1 cores. That is its model of Linux's 4 MiB a round trip, and stays. | Two pairs at least |
| Clients | 1.5 cores for the live load alone, and 0.3 more for the 64 filtered subscribers at 0.6 million msg/s | About 4 cores, on many threads |

The probe was a loop of blocking sockets through the proxy class, with writes of 256 KiB.

## The generator

The manual reported a live p99 of 42 s with 500 publishers a server. The cold generator stalled for 9 to 19 s before the heal, also with no backlog, while
1,660 threads waited for one lambda to be linked. Warmed, the same command gave 1.1 and 0.7 s. So the figure was very likely the generator's; that run was
not repeated on 0.2.0. The live load now runs once before the cut, and a schedule that slips by over 100 ms at p99 fails the run.

**A wrong guess: cold servers.** A server that merges after 4 hours has compiled its live path long before, and the benchmark's have run for seconds. So 15 s of 100,000 live msg/s, with filtered
subscribers, ran before the cut (c3323626). On 32 cores that gave 1.36, 1.50 and 1.54 million msg/s, against 1.13, 1.49 and 1.50 without, and the compiler's share stayed at 0.15 cores for a million. It is not in the benchmark.

## A billion messages

Their bodies take 1.2 TB at the custodians, and their headers alone 50 GB. So neither a deduplicating disk nor a log of stubs fits. With `--generate` a source runs the normal server over a decorator of `Log`,
which computes locations and batches from the seed. Its real log has only the first batch of each stream, so retention sees nothing of the rest. The sources' cost is a copy and a checksum in place of a read and a checksum.

## Release 0.3.0

`merge --railway --messages 12000000` on c0b7811b with only the benchmark added, on 32 idle AMD EPYC cores. **The limit is 2.4 s:** a chain of three processes that only
read, check, relay and write these bytes carried 5 million msg/s.

| | Run 1 | Run 2 | Run 3 | Without the filtered subscribers | That, and 2 sources that have all |
|---|---|---|---|---|---|
| Thousand msg/s | 451 | 561 | 656 | 811 | 870 |
| Seconds, at both receivers within 0.1 s | 26.6 | 21.4 | 18.3 | 14.8 | 13.8 |
| Times the limit | 11 | 8.9 | 7.6 | 6.2 | 5.8 |
| Whole seconds without a delivery; seconds to 80% of the median rate | 3; 4.3 | 2; 4.0 | 2; 3.4 | | |
| Live p50 and p99, ms | 73, 422 | 83, 336 | 53, 334 | 49, 336 | 49, 334 |
| **Cores of a receiver** | 3.21 | 3.54 | 3.55 | 3.44 | 3.35 |
| In the kernel | 1.33 | 1.01 | 0.96 | 1.01 | 0.89 |
| Threads that waited for a core | 1.11 | 1.20 | 1.25 | 1.18 | 1.03 |
| Protocol thread busy | 0.57 | 0.70 | 0.69 | 0.75 | 0.74 |
| Matcher thread busy | 0.54 | 0.68 | 0.71 | 0.42 | 0.46 |
| **Its cores for a million msg/s** | 7.12 | 6.31 | 5.41 | 4.24 | 3.85 |
| Protocol thread | 1.26 | 1.25 | 1.05 | 0.93 | 0.85 |
| Peer sockets | 1.25 | 1.06 | 0.86 | 0.87 | 0.86 |
| Matcher | 1.19 | 1.21 | 1.09 | 0.52 | 0.53 |
| Client sockets | 0.63 | 0.54 | 0.46 | 0.15 | 0.14 |
| Garbage collector | 0.52 | 0.47 | 0.40 | 0.35 | 0.41 |
| Reading what was just written | 0.25 | 0.47 | 0.41 | 0.38 | Under 0.06 |
| Writing, allocating and checkpoints | 1.27 | 0.61 | 0.45 | 0.41 | 0.43 |
| Compiler | 0.37 | 0.37 | 0.31 | 0.29 | 0.28 |

The whole machine used about 15 of its 32 cores. The means include the seconds without a delivery: after the ramp the protocol thread and the matcher are each about 80% busy, and
the subscribers' lag then paces the merge. So the time goes to two serial threads and to a start of 4 s, which alone is longer than the limit. There is no tail with two receivers. Chunks at
custodians cost 7% here, which is less than the runs differ: the guess that the search for each chunk is the lowest limit was wrong at this rate.
