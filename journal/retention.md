# Trimming, release and baselines

**Problem.** The log must stay within its budget while a server is away for days, and a server with an empty disk must be
able to start after the beginning of history is gone.

## Decisions

- **Trim only below a stable checkpoint.** Trimming at the stable frontier itself would need producer marks as of exactly
  that frontier, which no server has. A checkpoint has them, so custodians keep the small gap between the baseline and
  the stable frontier. Up to 12 checkpoints wait to become the baseline.
- **Stage a peer's marks in the journal.** Marks first and frontier later lets a crash leave marks ahead, which drops
  messages as duplicates. Frontier first needs the same peer to come back. Staged pages and one commit record need neither.
- **Counts after an adoption come from the marks.** The union of two concurrent frontiers has no known count, but producers
  skip no numbers, so the growth of the marks is the number of new messages.
- **No disk id in pings.** It would not show a restored backup. The sequencer forgets a server's copies whenever its link
  fails or it restarts, and a stability report replaces the previous one even if it is lower.
- **A full file system trims nothing.** Trimming would let another program erase the replay history.

## What the seeds found

`bin/simulate --disk-faults` uses 2 MiB budgets, traffic of several budgets, wipes, backups, damage and full disks. The
first version failed 35 of 74 seeds; later ones 26, 17, 19 and 5 of 200, and then 1 of 800. The changes were not
measured one by one.

| Finding | Change |
|---|---|
| Files exceeded the budget by up to 14%: compaction wrote into space whose deletion was only queued | The log counts queued deletions, and deletes files kept for reuse earlier. Two attempts to bound this from outside the log failed. |
| The reserve cancelled a transfer for each batch that came before its dependency | Such batches wait in memory, up to 64 MiB |
| Both sides stayed full after a heal. A server with room could keep naming a full peer as custodian. | Pings carry the room, and admission follows the best peer's |
| A batch could be larger than the reserve | Batches are at most 1/128 of the budget |
| Keeping the 7 oldest checkpoints and the newest left none that partial stability could reach | They are thinned evenly |
| A subscription that waited for its cursor pinned the whole log of a server that was catching up | It pins only what its cursor does not cover, and only progress counts as activity |
| A site of one server chose a remote custodian for each batch, so catch-up searched for each batch | Remote custodians stay for a chunk |
| A member that had left stayed in its group after an adoption | Joins keep their stream position |
| Seed 727 lost a predecessor of acknowledged messages with one wiped disk. A server with a stalled disk had appended the delivery of a batch with one copy, and its next batch depended on it. | Dependencies are durable deliveries only |
| With a checkpoint after every record, the open segment's index filled the budget | Retention asks for none until 1/256 of the budget is appended |

Third-copy chunks of 2,048 messages put 10 MB of 30 KB messages on one server; the chunk length now follows the mean
message size.

## Real processes

Three servers with 256 MiB each took 10.3 million messages of 2 KB at up to 159,000 msg/s with no refusal.

The first two runs of 48 servers with one absent, closed loop on an overloaded machine, were refused. In the first, servers
outside the absent one's site had 34 to 48 MiB pinned where the formula gives about 17. The suspected cause is that every
acknowledgement took over 100 ms, so that each batch got extra custodians. Servers with 15 to 24 MiB pinned also counted as
full, because they had found no room for 3 s. The sequencer now withdraws requests that were not needed and waits longer
when all batches are slow, and the 3 s rule applies only to a log that is mostly pinned.

A third run, at a load average of up to 213, was refused earlier, so it does not show whether those changes help. The sites
had fallen into separate views, and each server held 11,000 to 16,000 undelivered messages, 22 to 32 MiB, although transfer
should run at most a quarter of the budget ahead of delivery.

## The remaining seeds

After the change to dependencies, 10 of about 1,000 seeds failed. Four exceeded the budget by 0.06% to 2.5%; the cause is not
found. In two, a full leader could not receive a new stream's first batch, so it could not expand the other cells' reports
and never trimmed; leaders now send the stable frontier to full servers of other sites, which was not checked against those
seeds. Four did not converge after a damaged segment and are not explained. In one of them the only copy of an
unacknowledged batch was damaged while its sequencer was running.

On later code, 4 of the first 923 or so seeds failed, and one scenario test. Each of the four passed after its change.

| Finding | Change |
|---|---|
| An isolated server had 1,957,044 bytes of indexes for 163,840 of segments. It logged its own repeated custody request ten times a second, and each checkpoint appended a complete directory, which is quadratic. | A range is logged once. An index is rewritten when superseded directories are more than half of it. |
| Seeds 496 and 923 exceeded the budget by 1.1% and 1.3%. The first guess was journal records in a full log. A trace showed eight compactions writing copies into space that was not reserved. The cached usage does not follow changes of the third copies' keepers, so a segment planned as free could be copied. | The usage is read again before a segment is freed whole, and such a plan keeps no third copies |
| Seed 743: the only copy of a running sequencer's unacknowledged batch was damaged, and its client waited for ever | The writer closes, so the sessions submit again |
| Seed 714 reported a whole view as partial: the expansion of the cut leaves out trimmed streams | The check falls back on the full expansion |

A batch whose record header was destroyed after the last checkpoint went unnoticed if its delivery record survived, also on
its custodian. Recovery now reports every replayed delivery that has no batch.

## Heap with a million producers

The live heap grew from 37 MiB at 200,000 one-message producers to 110 MiB at a million. The producer marks were bounded.
The cache of recent batches was too, but its bound is meant for payloads outside the heap, and these batches are nearly all
header. With headers limited to an eighth of the cache, the heap was 35.8 and 37.5 MiB.

## Held backlog with an absent server

Undeliverable batches now wait in memory while over half of the budget is pinned and over an eighth is held. With that alone,
one run of 48 servers had no refusal but three sites did not deliver everything in time, and one run was refused. Both were
at a load average near 200. Pacing waits for every member to receive a batch, which that rule prevents, so it now stops under
the same condition. The next two runs passed, the first with a 24 s pause for diagnostics. The load had also fallen and the
second run had the new merge pacing, so the effect of each change is not measured.

## Seeds that did not converge

Seeds 1001 to 1500 passed with the changes above, except the one to pacing. With that and the new merge pacing, 10 of the seeds 2001 to 3000
do not converge: 2345, 2368, 2485, 2550, 2598, 2637, 2857, 2876, 2915 and 2945. In 2345, 2485 and 2550 one site holds a stream for `pacing` until the end.
Seeds 2345 and 2550 also fail without the change to pacing described here; 2368 and 2485 pass without it. There were two causes.

- **Pacing.** The first guess was a member that grants nothing because its log cannot hold more, and a 5 s timeout on grants
  hid some of the seeds. A trace of each member's grant showed that it moved, at about 13 messages a second. A subscriber had
  come from another site and waited for its cursor. Each plan of the reclaimer advanced its journal index, so it counted as
  live with a lag of about 200 ms, and the merge fell to the rate that ends it in 8 minutes. Such a subscription no longer counts.
- **Seed 2368** was a fault of the checker. It examines acknowledged messages at each stability report, and these were
  acknowledged after the last one. The final check now examines them too.

## Smaller corrections

| Finding | Change |
|---|---|
| A checkpoint between two restarts hid a delivered batch whose record header was destroyed | Checkpoints list the ranges that wait for repair |
| "Producers skip no numbers" is false after a declared loss, so an adoption counted lost messages | A delivery that passes over numbers records the gap, and baselines carry the gaps |
| A token ahead of a live stream raised its known prefix, and so the backlog in the status | A side stream's dependency starts a search, and only a holder's answer raises the prefix |
| Extending a segment synced the commit's descriptor on another thread, which could consume a writeback error | The extension has its own descriptor |
| The protocol ignored a clone, but each of its handshakes closed the original's connections | The transport refuses another incarnation while the connected one is sending |
| A directory restored with `cp` was not durable, and a power loss two minutes later left an empty manifest | A start syncs every file. Doing all of them before the start ends would cost a device flush for each segment, so the checkpointed ones follow in the background. |
| Seed 610: a damaged range began with stable batches that every server had trimmed, and its undelivered rest was never requested | The stable, delivered and undelivered parts of a range are repaired separately |

## Unacknowledged ends of streams

Nine real servers with 64 MiB each stayed full for ever after a split. The first guess was batches that named a full server as
custodian. Classifying the batches of the stopped logs showed 14 to 28 MB on each server in the ends of about 150 side streams,
which had been closed with batches in flight. No sequencer acknowledges those, so every server kept them, in its reserve too.
Both named custodians had 95% of these bytes.

| Option | Verdict |
|---|---|
| Keep a closed writer until its batches are acknowledged | Does not cover a sequencer that crashed |
| Release such batches once they are delivered | Acknowledged messages can depend on a batch that no custodian has |
| Ask the named custodians | Chosen. It needs links to them, so it starts only under pressure. |

A second stopped cluster had up to 16 MB on a server in custody records of side streams, which a closed writer never withdrew. A
closing writer now withdraws them, and a session waits for its acknowledgements before it leaves a side stream. That run had
also filled reserves with batches that name the full server; see the reserve's invariant below. With the confirmation alone, the command that
had stopped this cluster converged 96 s after the heal, in one run.

## Runs on 16 busy cores

`bin/fault-runs absence` was refused twice, at load averages of 75 to 165. In the first run the views fell apart, and each server
had pinned 52 MiB after half of the traffic, where the formula gives 11. The second had the changes to side streams and was refused
after 93%, with 50 MiB for 20. The difference may be the load's. Resends to other sequencers and substitute custodians are the
suspected cause; the logs were not classified. Earlier, on 32 cores, it passed with 1.2 to 1.3 times the formula.
A third run on the busy cores had no refusal, but failed with 1.9 times the formula. On 32 idle cores it then passed with 1.25 to
1.32 times, and the returning server delivered all in 18.1 s.

`bin/fault-runs full` lost a subscriber to trimming twice. A round took 30 s. The guess is that the reader paused for over the
0.5 s after which it is passed. Earlier it passed 50 rounds, with refusals of 22 ms at most.

## An idle subscriber counted as stalled

`bin/fault-runs full` failed three runs of three within 90 s, with `cursor_trimmed`. Nobody polls a subscription while
nothing is delivered, so after the refusals its last progress was seconds old. The heal's first deliveries could then be trimmed
before the next poll. A pause now counts only while a record waits. The cause was found by reading; the next run passed 50 repeats.

## The reserve's invariant

A full server took batches into its reserve that named it or that nobody had confirmed, and could free them only after stability, which
needed the reserve. Two wiped custodians that fill their new disks in a split reproduce the deadlock.

**Invariant.** A batch is pinned for other servers only at a moment when 3/32 of the budget stays free. Below that, the log takes only
batches that are deliverable and *secured*: acknowledged, or delivered by some server. A first delivery needs two copies, and neither
could enter a reserve before it, so two servers keep each secured batch. Hence the reserve can always be freed locally. Every
predecessor of a delivered batch is secured, so all servers can deliver the union of what any has delivered. That becomes stable and
frees the custody.

| Option | Verdict |
|---|---|
| A larger reserve | A wiped server's old custody can be a whole budget |
| Refuse batches that name the full server | Their successors wait, and so does stability |
| Tell the sequencer that the custody is declined | The frame can be lost while a later credit arrives |
| Log the declined range before the batch, and report a `kept` prefix beside the durable one | Chosen |

`bin/simulate --full-logs` fills all sides of successive splits. Without the rule 2 of its first 80 seeds did not converge, and with it none.

| Finding | Change |
|---|---|
| By reading: a copy of a durable subscription whose app has changed sides pins the log, and the record that advances it lies behind the backlog | A server without room asks its neighbours for the cursor |
| By reading: group and cursor records could fill the reserve, and a retirement would queue behind them | They wait outside the stream |
| Of the time without reserve, about half was spent on subscriptions. One that waited for its cursor stopped a server that was catching up for 5 s at a time. | It is passed after 0.5 s, as on other servers |
| Nine real servers on 6 busy cores converged 430 s after a heal, at about 500 msg/s. Clients that went from one refusal to the next had opened 400 chained side streams. Their batches passed the gate one in each cycle, and the gate took 26% of the processor time. | Only a side stream's first waiting batch is checked for a producer gap, and met dependencies are not checked again |
| That first batch had entered the reserve even with a gap, and nothing secured what only a waiting batch's opening frontier implied | The gate checks the producer's mark, and passes *secured* on to dependencies |
| A restored sequencer and its site peer were each other's slow parent. Asking the site for a replacement reset the search timer each second, so no other site was asked. | Only a parent that has the batch is replaced |
| A wiped server needed a second baseline, but spent its queries on streams that waited in the gate, and asked nothing about streams that nobody offered | It asks about secured streams that do not wait |
| A cursor from a neighbour's answer made an acknowledgement look redundant, so it was not logged, and a power loss rewound it | Such an acknowledgement is logged |

With the changes to the gate, the nine servers stored 611,000 messages instead of 388,000. They still trailed while the load lasted, and were
within 14,000 messages of each other 27 s after it. Expanding waiting subscriptions' cursors then took 27% of the processor time; it is now
cached, which was not measured. Both runs passed P7, and failed the time limits of P6, P10, views and groups.

## Surplus custody

`bin/fault-runs absence` on 6 busy cores, stopped after a third of the traffic, with each server's batches classified:

| Mean for a server | MiB |
|---|---|
| Named in the header, resends included | 8.8 |
| As a substitute | 4.2 |
| Delivered and unconfirmed | 1.2, and up to 3.8 earlier |
| Held | 2.0 |

Resends were 11% of the messages, about half of them after failed links, so a longer timeout in the router seemed to gain little. The
substitutes were the larger surplus: the slow named custodian kept the batch as well. Withdrawing the substitute once the named one has
caught up would survive a later wipe better, but P2 names the servers of the acknowledgement. So the named one is withdrawn, and keeps
a third copy. With every disk stalled half of the time, the simulator pins 2.15 times the stored bytes.

The guess about the router was wrong. On 16 cores its 300 ms timeout made 30% of the messages duplicates. Custody also gathered on the
three servers of a site that were not degraded, 50 MiB on each. The timeout is now three times the longest recent gap between
acknowledgements, and a server that is an eighth of its budget fuller than its site loses its preference. The two were measured together.

| Code | Cores | Result, as a multiple of the formula |
|---|---|---|
| Named custodian withdrawn | 16 | refused, twice |
| The same | 26 | 1.52 in the first site, which fails |
| With the timeout and the spreading | 16 | 1.14 to 1.27, with 1.6% duplicates |
| The same | 22 | 1.13 to 1.18 |

## An intermittent hang with a full file system

`bin/fault-runs disk-full` made no progress in two of three runs. The full server had left the view, which suggested a stuck send.
In fact its reader lacked the last 357 of 4,909 messages, which the other two servers had acknowledged. The 2 MiB of allocated segments
were less than the replication reserve, so the server took no batch at all, and the test passed only if none was in flight.

| Option | Verdict |
|---|---|
| Admit only as many sends as the allocated segments hold | It would limit every server's bytes in flight to one or two segments |
| Poll the free space | Another program can take it all between two polls |
| Keep 8 MiB allocated, and use all but 1 to 2 MiB of it for batches | Chosen. A server with more in flight delivers the rest when space returns. |

## The first view of a trimmed history

An audit with full logs found a subscription with views that got messages before any view. It had started at the history floor, in a
view whose record was trimmed and that was no longer current. The simulator had allowed a missing first view. A view's record now
repeats the previous view's members. A cache of recent views would not survive a restart, and starting at the next view would skip messages.

## Durable cursors and damage

The simulator allowed a cursor to rewind after any damage. It now compares the damaged file with the cursor's own journal record. By
reading, a cursor that had followed another server's record was not logged when the app acknowledged it, so damage to any earlier
delivery record could rewind it. Surviving the loss of the record itself would need a second server in each acknowledgement.
