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

## With range fetch, the bulk path and the new matcher

The same command on b55b93bd, alternating with 0.3.0 on one machine. Both have heaps of 8 GiB here, which lowered 0.3.0's collector from 0.4 to 0.2 cores for a million. Each variant ran once. The limit is again 2.4 s.

| | 0.3.0 | b55b93bd | TLS | Disk, generated | A subscriber to everything |
|---|---|---|---|---|---|
| Thousand msg/s | 488, 652, 714 | 1,305, 1,263, 1,319 | 1,225 | 1,291 | 805 |
| Seconds at the first and the last receiver | 24.6, 18.4, 16.8; at most 0.1 apart | 9.2, 9.5, 9.1; at most 0.1 apart | 9.8 | 9.3 | 11.4 and 14.9 |
| Times the limit | 10, 7.7, 7.0 | 3.8, 4.0, 3.8 | 4.1 | 3.9 | 6.2 |
| Seconds to 80% of the median rate | 4.6, 3.4, 3.5 | 2.7, 2.4, 2.7 | 3.4 | 2.6 | 3.0 |
| Live p50, ms | 68, 49, 51 | 45, 45, 44 | 45 | 46 | 54 |
| Live p99, ms | 338, 477, 446 | 475, 479, 313 | 399 | 438 | 3,555 |
| **Cores of the first receiver** | 3.18, 3.55, 3.59 | 4.41, 4.56, 4.32 | 4.83 | 4.22 | 4.12 |
| In the kernel | 1.54, 1.02, 1.05 | 1.33, 1.46, 1.24 | 1.24 | 1.04 | 1.36 |
| Threads that waited for a core | 1.04, 1.27, 1.29 | 1.42, 1.46, 1.35 | 1.56 | 1.49 | 1.61 |
| Protocol thread busy | 0.53, 0.70, 0.70 | 0.81, 0.82, 0.82 | 0.79 | 0.82 | 0.77 |
| **Its cores for a million msg/s** | 6.51, 5.44, 5.03 | 3.38, 3.61, 3.27 | 3.95 | 3.27 | 5.12 |
| Protocol thread | 1.08, 1.07, 0.98 | 0.62, 0.65, 0.62 | 0.65 | 0.63 | 0.95 |
| Peer sockets | 1.22, 0.94, 0.87 | 0.62, 0.72, 0.63 | 1.13 | 0.63 | 0.66 |
| Matcher | 1.06, 1.09, 1.06 | 0.29, 0.30, 0.30 | 0.31 | 0.26 | 0.33 |
| Decompression beside it | | 0.38, 0.40, 0.35 | 0.38 | 0.42 | 0.41 |
| Client sockets | 0.69, 0.46, 0.44 | 0.21, 0.19, 0.17 | 0.26 | 0.20 | 0.87 |
| Reading what was just written | 0.21, 0.45, 0.41 | Under 0.06 | Under 0.06 | Under 0.06 | 0.37 |
| Writing, allocating and checkpoints | 1.26, 0.47, 0.42 | 0.49, 0.47, 0.41 | 0.39 | 0.37 | 0.44 |
| Garbage collector | 0.31, 0.24, 0.20 | 0.11, 0.16, 0.13 | 0.14 | 0.14 | 0.23 |
| Compiler | 0.37, 0.30, 0.31 | 0.28, 0.29, 0.27 | 0.31 | 0.27 | 0.37 |

The protocol thread is now full once the ramp has ended, and the machine is half idle. The last receiver in the last column is the one with the subscriber to everything. Six runs of 30 million generated
messages, on the earlier c3323626, gave 1.13 to 1.54 million msg/s on 2.6 to 4.0 cores for a million.

**A billion messages** ran once, on 141c290e. The minutes delivered 58, 48, 73, 90, 82, 80, 91, 81, 86, 93 and 77 million, so 860 million after 660 s. The run's own time limit then ended it, before
its report: there is no live latency and no final count. The cores waited 2,375 s for the hypervisor beside 11,488 s of work. The checkers, which end a run at the first wrong message, found none. The lowest heap after a collection in each full minute from the second on was
442 to 487 MB at one receiver. At the other it rose from 302 to 453 MB in the first 7 minutes, and stayed there. The longest pause was 131 ms.

The checker of a subscriber to everything also found a real defect in an unreleased build: a frame on a stripe shifted the batches by one (f380210c).

## With backlog handled by answers

One machine ran these on 28b859f2, once each and in this order. The first run was also the machine's first. Short runs have 20 million generated messages. The limit is 5 million msg/s: 4 s, 8 s and 200 s.

| | Short | Short | TLS | Disk | To everything | 50,000 live | 40 million stored | A billion |
|---|---|---|---|---|---|---|---|---|
| Seconds | 18.7 | 14.5 | 14.0 | 12.6 | 18.7 and 22.5 | 13.6 | 24.9 | 390.1 |
| Live p99, ms | 672 | 418 | 498 | 266 | 5,603 | 1,876 | 549 | 1,303 |
| Seconds that the cores waited for the hypervisor | 31 | 54 | 5 | 2 | 2 | 2 | 8 | 69 |
| Wide-area bytes, times the stored size | 1.47 | 1.89 | 1.49 | 1.10 | 1.59 | 1.59 | 1.01 | 1.03 |
| Seconds of waiting for the protocol thread | 7.2 | 9.9 | 8.2 | 2.7 | 6.5 | 7.9 | 11.7 | 287 |
| For a grant | 8.7 | 3.5 | 3.8 | 7.2 | 9.9 | 4.0 | 10.8 | 78 |
| For the disk | 2.6 | 1.2 | 1.7 | 2.6 | 2.1 | 2.0 | 1.7 | 10 |
| **The first receiver's cores for a million msg/s** | 4.68 | 3.06 | 3.66 | 2.94 | 4.39 | 3.22 | 3.61 | 2.32 |
| Protocol thread | 0.48 | 0.41 | 0.41 | 0.39 | 0.74 | 0.40 | 0.37 | 0.29 |
| Peer sockets | 1.27 | 0.69 | 1.27 | 0.79 | 0.66 | 0.74 | 1.13 | 0.71 |
| Matcher and decompression | 0.71 | 0.63 | 0.62 | 0.58 | 0.58 | 0.64 | 0.64 | 0.63 |
| Client sockets | 0.31 | 0.20 | 0.23 | 0.18 | 0.82 | 0.24 | 0.23 | 0.13 |
| Bulk writes and checkpoints | 1.06 | 0.43 | 0.44 | 0.32 | 0.36 | 0.42 | 0.71 | 0.32 |
| Garbage collector | 0.20 | 0.12 | 0.12 | 0.12 | 0.10 | 0.15 | 0.16 | 0.12 |

The first run and the stored one spent over half of a receiver's time in the kernel, against under a third in the others. They are the two that touched new memory of the virtual machine, and both took 7 s to reach their speed.
In the billion, the lowest heap after a collection was 690 to 729 MB in each full minute after the first. Collections paused a receiver for 17 s in all, and for at most 66 ms.

## Open

- The protocol thread is [still the limit](merge-bottlenecks.md), and [the other threads](subscribers-in-a-merge.md) take 2 cores for a million.
- Live messages waited 1.3 and 1.9 s at the receivers when two of these merges ended. That was not traced.
- No run has the railway's 150,000 live msg/s.
