# Merge speed

## Problem

An even split of 4 hours needs 1.9 million msg/s at each server. The benchmark's best figure used empty messages of a few
producers. It now uses 2 KB messages of 10,000 producers in runs of one, and measured 238,000 msg/s, still rising after 15 s.

## The benchmark

Publishing through 10,000 connections costs about 200 µs for each message. The benchmark instead appends batches to the logs
of stopped servers, with 256 compressed bodies under changing headers. That costs a copy: 8 million messages take 11 s,
with the restart and the sources' own delivery. So a backlog is not kept between trials.

## Rooflines

JSON takes about 590 stored bytes for each message, so 2 million msg/s are 1.2 GB/s. The CPU figures are scaled from the
run of 777,000 msg/s below, with its live traffic included.

| Stage | Limit, msg/s |
|---|---|
| Receiver's protocol thread, 0.65 cores | 1.2 million |
| Log writer on tmpfs, 0.15 cores | 5 million |
| Proxy's busiest thread, 0.18 cores | 4 million |
| One pair of servers at 80 ms, 50 MB/s for each connection (computed) | 1.4 million with 16 connections, 2.7 with 32 |
| Checking subscriber | 2.8 cores for each million |

## Changes

JSON, 80 ms, one direction, 2 sites of 2 servers, tmpfs, 5,000 live msg/s. One run each, of 11 to 17 s, on shared cores, with
4, 5 and 8 million messages. The first had a receiver's log of 3 GiB and the others 1.5 GiB, so the rows show directions only.

| Version | msg/s | 80% of the median rate after | Live p99 |
|---|---|---|---|
| Before | 238,000 | 6.6 s | 553 ms |
| A first grant window in place of the rate | 467,000 | 1.4 s | 360 ms |
| And the standing sync wait, link delay without task queues, 32 connections, no link window inside a site | 777,000 | 1.6 s | 512 ms |

- **Receiver.** Its credit followed the longest sync wait of each tick, so pauses held it at 2 to 6 MB. The lowest of four
  ticks ignores a pause, and the credit stayed at 27 to 67 MB.
- **Link.** Pings carry the delay of the task queue, which is subtracted. That replaces the tolerance that was learned from a
  collapsed window. It was not measured on starved hosts.
- **No window inside a site** was reverted: a simulated catch-up on a full site network took 7.36 s against a limit of 7.
- **Streams drifted apart** since all now start at once, and the one that delivery waited for regained the link too slowly.
  A smaller initial window made it worse (1,890 held messages against 1,710). Yielding up to 30% in a round trip, and growing
  that stream's window whenever the link is idle, fixed it. A link of 200 Mbit/s then took 1.11 times its limit, at a p99 of 111 ms.

## The grant window

| Attempt | Fault |
|---|---|
| Growth whenever there is no lag | The window reached 300 MB while another stage was the limit |
| The whole window granted at once | It returned as a burst, whose lag ended slow start at 65% of the capacity |
| Doubling again after two quiet feedback delays | It oscillated, at 72% of the capacity |
| Grants spread over time, and a gain that returns over eight delays | Chosen: over 95% in `GrantWindowTest` |

The initial window and the windows for each feedback delay were chosen by trial, and the margin is small. 1.5 windows failed
`subscriberThatStallsDuringMergeBecomesLiveAgain` with 512, 768 and 1,024 KiB. 2 windows with 512 KiB failed the slow member's
merge. 2 with 768 KiB passes both. Neither failure was traced to its cause.

## Result

The final version, with the link window inside a site and the last grant window, in the same case. It was not profiled.

| Load average | Caught up after | Merge rate, msg/s | 80% of the median rate after | Live p99, ms |
|---|---|---|---|---|
| 52 | 24.61 s | 332,000 | 3.4 s | 465 |

## A merge under load on uneven processors

On 88 machines a split of 30 s had not merged after 70 s. We guessed that the slowest host paces its view, and that CPU delay
closes the windows. Simulated, one seed: 4 sites of 5 servers with a stream each, 500 msg/s of 8 KiB, CPU costs in the ratio 3:4:5, pauses
of 5 to 70 ms every 80 to 400 ms, and an even split of 10 s. Live p99 was 250 ms before the split. Each row changes one thing.

| Variant | Caught up after | Live p99 on the worse side, ms |
|---|---|---|
| Unchanged | 7.5 s | 973 |
| Two hosts of cost 9, without clients and not measured | 7.25 s | 810 |
| Chosen: no link window towards a site peer in the view | 6.5 s | 942 |
| No link window at all | 6.5 s | 1,516 |
| No grant window | 4.75 s | 1,209 |

So this size does not reproduce the failure. The grant window costs most: the last two seconds delivered held backlog with the
processors under half busy. The chosen rule keeps the window for a restarted server, which is outside the view.

A slow host does pace its view. With the chosen rule and two hosts of cost 14, the others took 10.75 s in place of 6.5 s. From the fifth second
they were about 30 to 45% busy and held backlog, while the traced slow host was 82 to 95% busy and stayed in the view. That is not fixed.

## Not done

Runs of 30 s on idle cores, incompressible payloads, unequal and flapping links, starved hosts, and a returning server. Each
of the three limits still has its own minimum rate.

## Measuring all targets (a7f46b1)

`docs/merges.md` and `docs/benchmarks.md` have the results, which replace the list above. [Held backlog](held-backlog-reads.md) has the last attempts. These runs failed or were void:

- Kafka with default segments and 12 partitions exhausted 32 GiB of memory on tmpfs. Its leftover processes spoiled the next runs on two machines, which were repeated. One of those had passed
  JGroups at 629,000 msg/s on machine A, and an interrupted search on C at 584,000.
- The rate search starts from a short overload. With one publisher for each server that gave Kafka 47,000 to 102,000 msg/s, too low for three trials to find its limit.
- On cores with a load average above 50, a merge of `baseline` did not converge in 150 s, and a returning server did not catch up in 20 s.
- 14 hosts of 6 cores with two servers each were too small for 150,000 msg/s. A comparison of frames and CPU time below saturation is still missing.
