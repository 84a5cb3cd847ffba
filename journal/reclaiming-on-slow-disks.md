# Freeing log space on a slow disk

**Problem.** In one run of `RetentionTest`, a subscriber ended with `cursor_trimmed` during the merge of two full sides. That run left no
server logs. Each row below repeats the test with real processes.

| Condition | Runs | Subscriber trimmed | A send stored after a refusal |
|---|---|---|---|
| Nine clusters at once on 16 cores | 72 | 0 | 16 |
| Servers paused for 0.7 or 2.5 s | 28 | 0 | 2 |
| The clients' process paused for 0.9 or 1.5 s | 20 | 0 | 0 |
| 3% of the batch reads delayed by 0.7 s | 8 | 1 | 0 |
| Nine clusters and the delayed reads, with both changes below in their first form | 27 | 0 | 0 |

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
| **The same, but a pending read only raises the allowed pause to 4 s** | Chosen; those three seeds pass. |

The allowed pause at a server that is catching up was 5 s, like the timeout of a damaged batch's read, after which the client subscribes again.
The log could then be freed for about 40 ms in every 5 s. That limit is now 4 s too. `--disk-faults` now delays single reads.

## A refusal while space was being freed

Large batches leave about an eighth of each 1 MiB segment unused. A nearly full log copies its segments to free that, and the copies in progress
take the room of sends. On a slow disk this lasted over 0.4 s, so the server refused with 50 of 56 MiB pinned, and accepted sends again 150 to 280 ms later.

| Option | Outcome |
|---|---|
| Refuse until the pinned bytes fall | Not built. One slow moment could cost a quarter of the budget for a whole split. |
| Always wait 3 s | Not built. Where other servers' traffic takes all that is freed, sends would miss P6 and then be refused anyway. |
| **Wait 3 s unless batches in other servers' custody have arrived in the last 3 s** | Chosen. A send to such a log can now wait up to 3 s where it was refused after 0.4 s. |
