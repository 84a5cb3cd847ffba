# Freeing log space on a slow disk

**Problem.** In one run of `RetentionTest`, a subscriber ended with `cursor_trimmed` during the merge of two full sides. That run left no
server logs. Each row below repeats the test with real processes.

| Condition | Runs | Subscriber trimmed | A send stored after a refusal |
|---|---|---|---|
| Nine clusters at once on 16 cores | 72 | 0 | 16 |
| Servers paused for 0.7 or 2.5 s | 28 | 0 | 2 |
| The clients' process paused for 0.9 or 1.5 s | 20 | 0 | 0 |
| 3% of the batch reads delayed by 0.7 s | 8 | 1 | 0 |
| The same, six clusters at once beside simulations | 18 | 5 | 0 |
| The same, with the changes below | 24 | 0 | 0 |
| Nine clusters on 16 cores and the delayed reads, with the first form of those changes | 27 | 0 | 0 |

The first guess, a subscriber that paused for over 0.5 s, was wrong: it has 24 MiB of queues, and the merge is paced by its lag. Only the slow read
reproduced the symptom, so it is the likely cause of the original failure, and not a proven one.

## A read in progress did not keep its batch

A subscription held back trimming only from the next record that it would poll. It has up to 16 reads in progress behind that. When one was slow, its
segment was freed first, the read failed, and the client resumed from a cursor that was trimmed by then. The simulator could not find this, because its
disk ran reads in order and a compaction begins with a read. A server has four reading threads.

| Option | Outcome |
|---|---|
| The log delays a compaction until the segment's reads end | Not built. The subscriber would still count as stalled while it waits for the disk. |
| Pass a stalled subscriber only when live traffic needs the space | Not built. It does not protect a read in progress. |
| A subscription keeps the batches that it reads, and a pending read counts as progress | 3 of 1,500 seeds with disk faults and reordered reads never converged. In the one that we examined, a subscriber waited for a damaged batch that no server had. That pinned the log of a server that was catching up, and the batch is given up only once all servers share a view. |
| The same, but a pending read only raises the allowed pause to 4 s | Those three seeds pass. [A review](fault-test-review.md#a-seventh-review) showed that two such subscribers still block the catch-up, as they always had, and that one slow read now delayed other clients' sends by over 1 s. |
| **The longer pause applies only to a log that is full or passing backlog, and a wait for repair holds nothing back** | Chosen. With live traffic that turns the log over during one read, the subscriber is trimmed and the sends go on. |

`--disk-faults` now delays single reads. As one more kind of fault, that took the place of wipes and lost segments in the quick seeds. It is therefore
added to 30% of the runs, and the quick seeds assert that every kind occurs. The first 6,000 seeds with it had two failures, neither from a slow read:

| Seed | Cause | Change |
|---|---|---|
| 991 | All damaged ranges shared one timer of 10 s, which each new finding of the scrub restarted. An unrepairable batch held 80 messages for over 30 s. | Each range counts its own attempts without an offer. Giving up 300 ranges takes 95 s in place of 10, but none is given up untried. |
| 2647 | A released backlog took nearly all of the 30 s allowed. At the end of each chunk the gateway accepted a relay offer, and then ignored the custodians' answers. | It declines offers for the first 400 ms of such a search. |

The first change at first counted every attempt. A review showed that it gave up batches that were queued on a slow link: of 60 batches of 250 kB
at 500 kB/s, 12 were repaired, against 48 with the shared timer. Now that an offer restarts the count, all 60 are.

The second change by itself, simulated: seconds to deliver 4 MiB of released backlog at a 100 ms round trip, with budgets of 2 MiB, in five seeds.

| Site sizes | Before | After |
|---|---|---|
| 3 and 7 | 9.4, 7.2, 9.6, 7.4, 7.0 | 5.4, 5.7, 7.6, 4.6, 4.2 |
| 3, 4 and 7 | 9.8, 9.1, 7.4, 10.2, 9.9 | 8.0, 7.6, 5.8, 8.9, 8.1 |

## New files before the deletion of free ones

Seed 847 of the next 6,000 exceeded its budget by 1%. A burst had opened three segments whose files did not exist yet, so their space was reserved.
Four free files did not fit beside that reservation, and their deletion was queued. The three segments then got new files before the deletions ran.
The allocator now keeps one free file for each segment that waits for one.

After that change, 3 of 1,000 seeds with `--full-logs` missed the simulator's limit of 30 s, where none had before. All have syncs of 20 ms, and converge
in 30.2 to 32.9 s. In seeds 408 and 714 a durable subscription has moved to a server that is merging too. Its old copy pins a full log until the new server has delivered
the pinned messages, so the two merges run in sequence. We first suspected that the cursor did not reach the old server, but it does. Seed 906 is slow throughout.
Over the 45 seeds with such disks and 8 or more servers, the mean went from 13.7 to 14.6 s, counting a failure as 30 s. Whether the change causes that or only
alters each run's events is not known. These seeds still fail.

## A refusal while space was being freed

Large batches leave about an eighth of each 1 MiB segment unused. A nearly full log copies its segments to free that, and the copies in progress
take the room of sends. On a slow disk this lasted over 0.4 s, so the server refused with 50 of 56 MiB pinned, and accepted sends again 150 to 280 ms later.

| Option | Outcome |
|---|---|
| Refuse until the pinned bytes fall | Not built. One slow moment could cost a quarter of the budget for a whole split. |
| Always wait 3 s | Not built. Where other servers' traffic takes all that is freed, sends would miss P6 and then be refused anyway. |
| **Wait 3 s unless batches in other servers' custody have arrived in the last 3 s** | Chosen. A send to such a log can now wait up to 3 s where it was refused after 0.4 s. Sides of three or more servers always exchange such batches, and gain nothing. |

## The other process tests under load

The 13 classes that start clusters ran six times each, eight at once on 20 cores, with no failure. Beside bursts of synced writes, which made
syncs take up to 2 s, they ran four more times. `RollingRestartTest` then failed once: its servers lost their links for over 1.5 s, and refused sends.
It passed 54 further runs under that load, in which we sampled blocked threads. The protocol thread syncs only during recovery. This machine evicts unused
pages, and reads of files blocked server threads for up to 0.5 s, so class loading is our guess. The cause is not established.

## Refusals at half of the budget

`bin/fault-runs absence` refused a send in three of three runs, on 30 cores beside `bin/test` on the other two. The code before all changes above
did so too, in one run. After the first run, no log had over 35 of 56 MiB pinned. In the traces the estimate passed 42 MiB, which is 3/4, while compactions
were running, so the timeout of 0.4 s applied. Of that, 1 to 15 MiB was known to be required; 27 to 41 segments had no checkpoint or no current usage.
A segment that was never examined counts whole, and a search reads only 8 indexes. The untried fix is to base that timeout on the bytes known to be required.
The estimate also controls held batches and the choice of custodians.

## Further measurements

- **Failed:** a simulated fault that stalled all reads. It also stalled compactions, so the old code passed. Only a read that others overtake shows the defect.
- The 45 slow seeds with `--full-logs` had a mean of 13.5 s and no failure before the changes to gateways, repair and the allocator, and without slow reads.
  With only the declining of relay offers undone, they had 14.7 s and two failures, so that change is not the cause.
- **Failed:** tracing the three failing seeds with a scheduled sampler. The extra events changed the runs, and all three passed.
- With reordered reads, 1,500 seeds with `--operations` and 100 with `--full-logs` passed. After the allocator's change, `--disk-faults` passed seeds 6,001 to 9,000.
