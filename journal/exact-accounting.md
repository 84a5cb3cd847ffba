# Exact accounting of log space

**Problem.** The pinned bytes were an estimate: a plan read 8 indexes, and an unread segment counted whole. Three timers decided refusal
from it, and [each patch](reclaiming-on-slow-disks.md) exposed another failure. `HistoryScenarioTest` and `BudgetChangeScenarioTest`
reproduce three more faults on 0.1.0, where all six of their cases fail:

- Freeing a segment needed a floor above all of its batches. One long-held batch lifted the floor over most of the history.
- No server knew of its peers' subscribers, so a merge ran on during a failover.
- After a change from 4 GiB to 64 MiB, the open segment and the spare alone exceeded the budget, and nothing could seal them.

## Counting

| Option | Verdict |
|---|---|
| An entry for each batch in memory | 8 bytes for each of up to 2 billion batches |
| Recount a segment's part of a stream when one of its prefixes moves | No drift, but the open segment is recounted in each cycle |
| Store the counters in the manifest | A new format, and a batch's need changes without any write |
| **Counters for each segment, and each stream's *counted* prefixes** | Chosen. A moved prefix looks up only the batches that it passes. Nothing is stored, so old directories open unchanged. |

A restart reads the indexes in the background. The simulator's `SpaceOracle` recounts one server every 110 ms.

Reserving space when credit is given was not built. The gate already checks each batch against exact free bytes and keeps the rest in
memory, and credit for dozens of streams would reserve more than a small log has.

## Refusal without a timer

A healthy cluster with 64 MiB logs can pin its whole limit within one stability round. The timers existed to tell that from a split.
The view does so exactly: with the whole roster in it, custody does not count towards refusal, and sends wait.

| Choice | Result |
|---|---|
| A reserve of 18 segments | 72% of the smallest budget. Scenarios that 0.1.0 stored were refused. |
| 14 to 16 segments, and segments of 1/128 of the budget | Chosen: 78% at 64 MiB, 87.5% from 128 MiB |
| Resume 1 segment below the limit | In a merge, held backlog filled the log again, and 4 of 200 sends missed 1 s |
| Resume 4 segments below, which is what held backlog may take | Chosen. None missed it. |

A server still reached its limit while its site had a quarter left, since a chunk of custody was never cut short. It now is, below half of
the site's mean free space.

## History

The floor now moves by bytes in delivery order. It bisects the journal for a point that passes the requested bytes, and what it leaves
readable in an old segment is copied. It keeps half of the unpinned budget whether or not anybody reads, so the rule needs no list of
subscribers. Keeping 3 segments less in a full log would shorten the slow merges below by 6%, and was not taken.

Leases pause backlog for the slowest subscriber of each site peer.

| Finding | Change |
|---|---|
| By reasoning: two servers that lead in different streams wait for each other | A batch that a peer's cursor covers never waits for peers |
| One tick of backlog carried a subscriber from under the threshold to beyond a full log's history | The floor also stops at each leased cursor, unless live traffic needs the space |
| Four servers of a site, all catching up, then filled their logs with history for each other | A live peer's cursor stops the floor only while backlog still fits |
| When live traffic needed the space, the floor passed a subscriber at the head | It then passes only what exceeds half of the unpinned budget |

With that rule alone, 80,000 msg/s of 2 KB through logs of 64 MiB trimmed a reading subscriber, where 0.1.0 had slowed the sends. Such a log
holds a quarter of a second. So no unread delivery is trimmed in its first 0.5 s. The 5 s of 0.1.0 would let one subscriber break P6 for all.

That was a regression: at 600,000 offered msg/s, reading subscribers fell 2 s behind in logs of 2 GiB and were trimmed. Lag does not tell a
subscriber in an overloaded cluster from a stalled one, but its rate does.

| Option | Verdict |
|---|---|
| Wait for a subscriber that has moved recently and lags by under 5 s | A new threshold with the same failure at 5 s. One message in each 0.5 s can stop appends for seconds. |
| Wait for any subscriber that moves, within the lease | It can stop appends for up to 30 s. |
| **Wait while it reads at least the unpinned budget for each lease, checked in each 0.5 s** | Chosen. It needs no new constant, and bounds the harm to other traffic. |

A subscriber still lost its history in a failover with some seeds. A round trip that was measured across a process pause included the pause,
and a change of parent closed the fetch window for that long. The closure now lasts at most 1 s.

Time limits the wait, not bytes: a subscriber slower than the live rate would otherwise stop its site's merge for ever.

## Cleaning in a full log

Seeds with `--full-logs`, syncs of up to 20 ms and at least 6 servers; a failure counts as 30 s. Each row adds to the one above. Other
parts of the code changed between the groups of rows.

| Change | Seeds | Mean, s | Worst, s |
|---|---|---|---|
| First version | 29 | 15.7 | 2 failures |
| No new third copies while appends wait; copies may use the live margin | 29 | 15.2 | 2 failures |
| History is copied only when no other cleaning is in progress | 29 | 14.6 | 28.0 |
| A wider live margin, and a tighter bound on a copy's index | 56 | 14.3 | 25.9 |
| Freed files are deleted only when a copy needs their space | 52 | 13.2 | 27.7 |

| Failure | Cause | Change |
|---|---|---|
| 1% of the seeds with disk faults exceeded the budget by up to 0.8% | Batches that were sealed and not yet appended took no space. The first guess, the deletion of free files, was a smaller cause. | They count twice, for the unused end of a segment |
| 1 of 1,000 seeds with full logs, and 2 of 120 with wipes, still exceeded it | Free files were deleted for a copy, and an append then created a new one before the deletion ended. Custody that was accepted during a compaction also enlarged its copy. | A new file waits for such deletions, and custody for the compaction |
| Logs stopped at 57 of 64 segments pinned | Accepting custody of a range checked for 0 bytes, and then pinned all of its stored batches | The check counts them |
| A returning server could not catch up inside its site | A quota of a quarter for third copies, and then their early drop | Half, and they are dropped last |

A full log used to deliver ahead of its view's grant, within a bound of its own. Now each stream has a share of the held backlog, so it can
wait like any other.

## Lowering the budget

Sealing the oversized segments at once would stop appends until gigabytes are freed, and the floor would have to pass the newest deliveries.
So the budget falls in steps that take only free space. Segments shrink with it, and a large one is seconds old before it must go.

## The forecast

Custody reaches a server in chunks, minutes apart in a large site, so the window of the rate is an amount of growth. A window in time would
alternate between "never" and "in minutes". With all servers in the view only durable subscriptions count, and only above their recent peak.

## Files that are written beside their predecessor

`--disk-faults` seed 255 exceeded the budget by 2.6 KB. A trace of the file sizes showed a merge of mark runs: it wrote 25 KB that nothing had
reserved. With a million producers that is 24 MB. Reserving the output only when a merge is due could stop appends in a full log, and skipping
merges that do not fit would never drop expired marks. So the newest checkpoint and its runs count twice at all times, as the manifest did.
Marks that a checkpoint had captured and not yet written were not counted at all.

## A backlog count that never cleared

In `--full-logs` seed 469 a relay had reported 17 messages at an upstream server, which then lost them unacknowledged. The receiver was no
gateway, so it never tried that source, and the report counted as an offer for ever. The first idea was to withdraw it with the relay's next
report, but the relay sends none: its own position has not changed. Second-hand reports now expire after 10 s unless they are renewed.

## A subscriber at the minimum rate

At 17 messages a second, just above the documented minimum of a 2 MiB log, a subscriber was trimmed 3 to 7 times in 8 s. Its progress was
its journal index, and the required index was rounded up to a sample. One record or sample can hold more than half a second of its reading.

| Option | Verdict |
|---|---|
| Interpolate between samples | The index still moves in whole records |
| Extend the 0.5 s by the rounded distance | A stalled subscriber would stop sends for seconds |
| **Count the batch bytes that each subscription reads** | Chosen. Half of the step suffices, for whole batches. The index still counts, for filters. |

## Index reads on the protocol thread

Three servers at 50,000 msg/s of 2 KiB, with logs of 256 MiB, read 25,600 index blocks synchronously in 23 s: 84% for moved prefixes and 15%
for the floor's bisection. They took 0.9 s in all, and one took 101 ms. A checkpoint had just dropped those entries from memory. It now puts its
new blocks into the cache, and each prefix of the ledger waits for a background read of any other.

## A cursor in recovered history

In `--disk-faults` seed 18, three restarted servers of a site stopped for 27 s. The timeline has no samples of recovered history, so their
peers' cursors stopped the floor with a lag of almost zero. The rules that end a wait, following a peer and the lease's 30 s, apply only
to a cursor that lags. Counting all recovered history as lag would delay every restart by 30 s for one idle subscriber. Instead a
cursor at the floor lags whenever backlog has no space. The first three scripted tests passed without the change: a restarted server knows
no peer's lease for a second, and a paused gateway hides the case from its site.

In seed 3974 a disk grew from 2,004,350 to 2,100,558 bytes at a power loss, which undid deletions. A directory sync after each deletion would
cost about two more syncs for each segment, for a server that is off. The check of the budget now skips such a server until it starts.

## Checkpoints larger than a segment

`--disk-faults --retained` seed 159 had 15 checkpoints of up to 57 KB in 2 MiB. Their space was counted, but files that waited for reuse or
deletion still occupied it. A limit of a 16th of the budget for the candidates of the next baseline did not suffice, and neither did a wait
that counted only the state and the index. A checkpoint now waits for deletions by the same rule as a new segment, which leaves one segment free.

## Slow merges that remain

In 6,000 seeds of `--full-logs`, three took more than the simulator's 30 s. All had syncs of up to 20 ms and 13 to 26 servers. A segment of 32 KiB
takes at least one sync, so such a disk stores about 1.5 to 3 MB/s.

| Seed | Cause |
|---|---|
| 1840 | About 3,200 large messages passed at 80 to 170 a second, with no stall |
| 756 | A durable subscription pinned one server's log, and its site waited for that server's subscriber |
| 3858 | A merge of 20 s, and then the 10 s search for a damaged batch that no server had |

## Result of the background reads

The run above then made no synchronous read after recovery. On 8 quiet cores and tmpfs, three runs of 30 s had a p99 of 144, 137 and 138 ms before, and
62, 34 and 45 ms after. The two commits also differ by other changes, and ran on different machines of one type. The floor's bisection still reads
synchronously where the indexes exceed the cache: its probes depend on each other, so each miss would restart it.

## A checkpoint that outgrows the free space

With `--disk-faults --retained`, seeds 238, 321 and 1141 of the first 1,200 exceed the budget by 2 to 20 KB. In seed 238 the checkpoints grew from 4 to 66 KB
and the indexes by 64 KB within 20 ms. In the other two, checkpoints of about a segment followed each other with no free space left. Waiting for deletions did not
suffice, and cleaning needs the checkpoint. The reserve would have to follow the size of the next checkpoint, which is known only once it is encoded.

That diagnosis stopped too early. In seed 195 the state grew from 1.2 to 47.7 KB with only 21 unsaved retained deliveries: each listed its duplicates,
one run for each resent named message. A checkpoint now has a flag instead, and recovery reads the list from the journal record, which is pinned anyway.
Reserving the tail's journal bytes twice more would also have bounded it, at the cost of a full log's small window. Seeds 195, 1871 and 1921 passed afterwards,
though any change also moves a seed's schedule.

## Space for merges is not pinned data

A stricter `SpaceOracle` left the second copy of the checkpoint and its runs out of the pinned bytes. At 64 segments only 1.9% of the budget lies between
the point at which sends resume and the promised 70%, so a few thousand marks could break the promise.

| Option | Verdict |
|---|---|
| Take the space from the history | It breaks the rule of half of the unpinned budget. |
| Reserve nothing, and skip merges that do not fit | Marks of over half the budget could never expire. |
| **Let the space yield to pinned batches, down to half a segment, and postpone larger merges** | Chosen. It does not yield to the marks themselves, so they alone can still cause an early refusal. |

## The disk queues of a full log

Samples of the queue lengths in slow `--full-logs` seeds showed the deletion queue busy for 75% of the time, and with no cache the read queue for 90%.
Cleaning waited in both. The rows are the 15 seeds of 1..1000 with syncs of up to 20 ms and at least 10 servers. Each adds to the one above.

| Change | Mean convergence, s | Worst, s |
|---|---|---|
| Before | 17.4 | 25.1 |
| Files that are released together share one deletion task | 16.4 | 24.3 |
| Cleaning reads its indexes on a queue of its own | 14.0 | 22.1 |

The first guess, too few free segments, was wrong: servers with half of their log free were as slow. The simulator charges each task one latency and has one
reader, so a real disk gains less. That was not measured.

## Custody of forgotten batches

In `--full-logs` seed 1444 a server forgot damaged, unacknowledged batches 45 to 47 with their successors. Its inventory ended custody only up to its scanned
prefix, 47, while grants had added 48 to 53. It asked for a second custodian of those for ever, and its peer reported them as backlog. The inventory now ends
all custody above the received prefix. The same trace showed a grant, delayed by a sync, putting a damaged range back into the inventory.

## Third copies in a site with an absent server

`absentServerCatchesUpInsideItsOwnSite` fails at 17 of 79 other seeds. It hashes 11 chunks of 1 MB to four servers whose quota is about 3.2 MB. In 8 traced
seeds every dropped copy was at a server with 3.8 MB or more. The custodians still have those batches, so no promise is broken.

## The heap with a million producers

`bin/fault-runs producers` failed its limit of 1.5 times: 43 MiB after 200,000 producers and 75 MiB after a million. Heap dumps showed two causes.

- Admission keeps each publisher for a second, and through its listener the closed connection: up to 30 MB at 8,000 connections a second. A closed publisher now drops its listener.
- The caches of batches and of index blocks fill with messages, to 61 and 32 MB there. The test had assumed that they are full after a fifth of the run.
  It now selects the smallest caches, fills them with a million messages from the first fifth, and allows 12 MiB of growth.

Only the Bloom filters grew with the producers, by 1 MB. A smaller cache for newly written index blocks would have passed the old test, and brought back synchronous reads.
