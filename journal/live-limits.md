# What limits live traffic

## Problem

Four targets were missed or unmeasured: twice Kafka's rate, 10,000 apps in every trial, 1 ms for one publish, and 0.45 cores for a server of the 320. **Only the second is now met,** and no change of the product caused that.
[The manual](../docs/benchmarks.md#live-results) has the commands and every run. The experiments' switches are in commits 1be61b30 and 69525706.

Local work had 4 cores, of which the hypervisor withheld up to 59%. Two clusters therefore ran at the same time on the same cores, or one cluster changed a switch every 5 s. The other figures are from 32 idle cores.

## 10,000 apps: the first trial waited for memory

Three runs with a log budget of 4 GiB failed their first trial, at a p99 of 1.5 to 2.4 s and with 8 to 11 idle cores. We had suspected the compiler, pauses of the collector and a full machine. Threads were sampled every 2 s:

| Phase | Disk threads, cores of 3 servers | Compilers | Longest pause, ms | Sequencing delay, ms |
|---|---|---|---|---|
| Warm-up at 75,000 msg/s, middle | 0.5 to 0.6 | Under 1 | 29 | 3 to 15 |
| Its last seconds, at the same rate | **1.8 to 2.1** | 0.2 to 0.3 | 27 | 4 to 27 |
| The first trial | **1.8 to 2.5** | 0.3 to 0.7 | 72 | **129 to 359**, above admission's target |
| With a budget of 2 GiB, all trials | The allocators: under 0.1 | 0.2 to 0.5 | 38 | 9 to 95 |

The step came at a constant rate, after about 5 GB of writes in all. A page that the virtual machine has not touched lately faults in the hypervisor. On tmpfs `fallocate` clears each page, so it pays for that: locally it took 0.54 to 0.71 s
for 1 GiB, and the write after it 0.21 to 0.33 s. A server prepares one segment at a time. The extra 0.45 cores for 150 MB/s give a limit of about 330 MB/s, and the trial writes over 300. The failed runs' sample joined all disk threads, so the
allocator's share in them is inferred. A killed benchmark had left its files on tmpfs before each, so they needed new memory, like the [earlier failures](live-path.md#thousands-of-apps) on new machines.

With a budget of 2 GiB the log reuses its files from the end of the warm-up on, and nine trials of nine passed, at 82 to 221 ms. That changes the benchmark's setting and not its load. We did not prepare segments in parallel: on a disk `fallocate` touches
no page, so only tmpfs would gain. The margin is 3 to 6 cores of 32, and a slower machine will miss the target. A local profile is flat apart from the five packets of a message, of which two are [the query's](live-path.md#the-query-for-the-frontier-stays).

Two small changes of the client have no measured gain of their own. A query no longer builds streams when no run has a previous server, which was 1 to 2% of the apps' profile. The timer skips a pipeline without runs; its timeouts were 3%.

## The fixed cost

Medians of the 295 servers outside the hot site, in thousandths of a core, from the run on 320 machines:

| Delivered msg/s | Cycles a second | Protocol thread | Client sockets | Peer sockets | Log writer | Compilers | Whole server |
|---|---|---|---|---|---|---|---|
| 0, just after the start | 142 | 81 | 9 | 1 | 0 | 47 | 144 |
| 5,000 | 595 | 223 | 35 | 2 | 51 | 3 | 332 |
| 75,000 | 333 | 267 | 97 | 34 | 48 | 5 | 490 |
| 150,000 | 333 | 336 | 124 | 89 | 53 | 52 | 732 |

So cycles and ticks cost about 0.3 cores at almost any rate. In a local model of 3 sites of 2 servers, no part of the protocol thread had more than its ticks' 21%. Socket writes had 11%, reads and decoding 13%, and retention 6%.
An idle server's thread took 0.056 cores, or about 1 ms for a tick, since its code is cold after each sleep. Only fewer wake-ups help. At 6,000 msg/s of 1 KiB, in four rounds on the same processes, without the compilers:

| Cycle interval, ms | Seal interval, ms | Thousandths of a core for a server | Its protocol thread |
|---|---|---|---|
| 3 | 4.5 | 278, 310, 297, 315 | 175, 197, 191, 197 |
| **6.5** | 4.5 | 277, 274, 275, 276 | 169, 159, 165, 167 |
| 10 | 4.5 | 241, 247, 244, 265 | 141, 143, 142, 152 |
| 3 | 20 | 292, 273, 282, 269 | 179, 169, 175, 166 |
| 6.5 | 20 | 265, 235, 258; the load had ended in the last round | 152, 138, 137 |

6.5 ms saves 8%, and 10 ms 17%. A delivery takes about 8 cycles, so we estimate that they add 25 and 55 ms to a median of 165. Admission and pacing count that as lag. In one simulated merge of 42 servers at 14 sites, with the pacing of that day,
6.5 ms raised the median server's live p99 from 290 to 740 ms. The two sides converged after 13 and 18 s, in place of 3 and 22.

**Decision:** 0.5 ms for each other site, up to 6.5 ms, but at most 3 ms within 10 s of a frame of backlog, and at most the time of 1.2 MB of appends. The exception for backlog was [removed later](packets-at-the-peak.md#cycles), where its effect on separate machines is measured.

**0.45 cores are out of reach this way.** A server receives 84 MB/s, relays as much, sends it to a subscriber and writes it. At about 1 GB/s for each, that is 0.35 cores, and the idle server takes 0.1.

## Twice Kafka's rate

At 650,000 msg/s, after 65 s of that load, in three runs:

| Threads | Cores | µs a message, second run | Passes over its bytes |
|---|---|---|---|
| Apps, with the generator and the checker | 6.2, 7.6, 7.8 | 11.7 | Creation, a copy, 1 send, 3 receives, 7 checksums |
| Servers: client sockets | 4.8, 5.0, 4.8 | 7.7 | 1 receive, 3 sends |
| Peer sockets | 3.3, 3.5, 3.5 | 5.4 | 2 sends, 2 receives, 2 checksums |
| Log writers and other disk threads | 1.7, 1.8, 1.8 | 2.8 | 3 writes |
| Protocol threads | 1.3, 1.3, 1.2 | 2.0 | |
| Encoders | 0.7, 0.8, 0.8 | 1.2 | A copy and a checksum |
| In all | 17.9, 19.9, 20.1 | 30.7 | 28, and 6 more in which the kernel clears a send's pages |

The servers' copies take 3 µs on cached bytes (`bin/benchmark copies`), and 17 µs here, where each pass reads what another core wrote. At 30.7 µs, 32 fully busy cores would carry 1.04 million msg/s. We sustain 784,000 to 824,000, and twice Kafka's best is 1.15 million.
So even perfect use of the cores would miss it. Compression costs nothing on these payloads. Removing the protocol threads and the encoders altogether would save a tenth. What remains is to send without a copy, which
[gained 4 to 11% at best](bulk-live.md#not-kept) and excludes TLS.

[Sends without a copy](zero-copy-sends.md) then did that for all five sends of the servers. They sustain 835,000 to 892,000 msg/s at 16.2 µs, beside Kafka's 365,000 to 455,000. **That is 1.83 times, and still a miss.** The ratio had been 1.37, and most of the change is
Kafka's slower runs: against its earlier 574,000 it is 1.46. Kafka also missed the limit on p99 by only 130 ms in a trial that delivered 491,000.

What stands in the way, at an offered million: a message takes 27 µs, and 25 cores are busy. The apps take 9 µs, the servers' sockets 11, the logs 2 and the protocol threads 1.6. Six receives, three writes and the client's send still copy.
The same load passes when the sockets do not pace, at 24 to 25 µs.

## One publish

The median is 0.80 to 1.16 ms on tmpfs and 1.57 to 2.06 ms on ext4. Each server that was measured later was quicker, also after 18 s of warm-up, so the compiler may not have finished. The path has 15 wake-ups in a row, which at 50 µs each explain the time on tmpfs,
and two syncs add 0.7 ms. Three of the wake-ups are the query's, and four the disk thread's. Spinning would remove most of their cost, and take a core for each thread at a few thousand msg/s.

On cores of which half were withheld, a publish took 7 to 24 ms. We blamed the [longer cycles of contended hosts](cycle-moderation.md#contended-hosts), which was wrong: scaling those with the message rate gave 12 to 24 ms, against 7 to 23 beside it.

A profile of the servers gave the protocol threads 58% of the time: about 1 ms for each message, in flat code that is cold after each sleep. The three servers have 20 to 23 wake-ups for a message, and C2 was still compiling after 50 s.

| Change | Medians at the three servers, ms | Kept |
|---|---|---|
| No sleep for a cycle interval under 150 µs; two clusters side by side, measured twice | 1.10, 1.02, 0.90; 1.09, 1.07, 0.82 before. 1.04, 1.01, 0.85; 0.96, 1.01, 0.83 after. | Yes, although the final figures show no gain |
| The publishing thread writes the query itself, which saves one wake-up | 0.98, 0.99, 0.85; 1.11, 1.03, 0.89 before. 1.06, 1.01, 0.87; 1.15, 1.09, 0.95 after. | No |

**The target stays missed:** 0.84 to 1.18 ms on tmpfs, and 1.59 to 2.32 ms on ext4. The server that was measured last is always the quickest. It has fewer wake-ups, so it is probably the sequencer, and the compiler is not the cause.

## Each interface

[The manual](../docs/benchmarks.md#each-interface) has the table. Four clusters ran at once, each on 8 of 32 idle cores. An earlier comparison on 4 busy cores had found nothing slower than 0.3.0, which was wrong. The first run on idle cores found three:

| Interface | 0.3.0, thousand msg/s | Before | Cause and change | That change alone, one run |
|---|---|---|---|---|
| File outbox, against a named producer | 224, 240, 234 | 152, 152, 126 | On a quick disk the relay made a query, a write and a run for every few messages. With two runs in flight it now waits 2 ms between writes, like the plain client. | 124 to 177 |
| Persistent MQTT sessions, QoS 2 | 66, 66, 69 | 63, 64, 56 | A window of 256 exchanges passes in several writes of the session. It is now 512, with 1 MiB of staged messages. Why it had become slower is not known. | 52 to 63; 51 with only the staged bytes |
| Retained | 158, 170, 166 | 168, 158, 148 | Every batch was zstd, and each server decompressed it twice. It now stays uncompressed when compression does not pay. | Not run side by side |

Now every median is at least that of 0.3.0, apart from two with 3,000 apps: retained messages have 24 against 27, and MQTT 77 against 81. Their ranges overlap. On those 8 cores, 192 apps with batches of 100 small messages published 1.06 to 1.23 million msg/s
over HTTP, and 1.65 to 1.87 million with the Java client.

## Open

- Offered about 15% more than it sustains, the cluster carries 800,000 to 898,000 msg/s, which is up to 10% less.
- A retained run is copied into its envelope twice, once on the protocol thread.
- The driver of the table of interfaces is not part of the project.
- A tick of 40 ms in large clusters would save about 0.04 cores. Several timers assume 20 ms.
- The hot site's servers take 0.36 cores for client sockets, since no thread has enough sockets for `PollModerator`.
