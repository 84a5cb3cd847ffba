# Durable subscriptions across servers

**Problem.** A durable cursor pins one server's log, and clients fail over. The client library attaches again at its next
server, so the first server keeps a cursor that nobody acknowledges, and fills up. No option below was measured; the choice
was by reasoning about failures.

| Option | Why not |
|---|---|
| Independent local cursors | A forgotten copy pins forever. An app that restarts at its first server repeats everything since the failover. |
| One replicated cursor that pins every server | One idle app fills all disks, and no server could release spare copies. Each acknowledgement would wait for two disks, and fail on a lone server. |
| The subscription moves, and the old server drops it | An app that returns during a split finds nothing. With "start at latest" it skips messages silently. |

**Chosen.** Local copies, synced at once, and published as control records about once a second. Copies join each other's
acknowledged cursors, so a forgotten one advances by itself, and any server lists them all.

- Only a copy's own server adds it to or removes it from the shared list, as for groups. A deletion by name would need
  tombstones forever, or could delete a subscription that was created again. A deletion names copy ids instead. That proved too little; see the last section.
- A start position is not an acknowledgement. A copy created after a failover starts at what the client had *received*.
  Joining that into the first copy would skip messages that were never processed, so only acknowledged cursors spread.
- What remains: up to a second of repeats at a server that had no copy, and a fresh start across a split.
- That fresh start was first placed at the received cursor too. An app that failed over across a split and then crashed
  skipped what it had received and not acknowledged. The client now sends its acknowledged cursor with each resumed subscription.

## Silent gaps in 0.1.0

Reproduced with three servers and 64 MiB budgets:

- A durable subscription to `public/#`, with no client, made a server refuse 3,021 of 6,000 sends on `bulk/1`.
- After its server was retired, it got 98 of 3,616 stored messages, and the command exited with 0. Attaching with `#` then got nothing, and also exited with 0.

The cause of the second was one rule: a copy died with its server, and an unknown name is created afresh. Now a published cursor
lives until it is deleted, so the worst case is `cursor_trimmed`. A server that is catching up creates nothing, since it may not know
the name yet.

| A change of filters | Verdict |
|---|---|
| Allow narrowing | Narrowing and then widening skips messages, so only one direction could be allowed. Not worth a rule. |
| Rewind to the floor | Repeats the old filter's messages, and still has a gap. |
| Refuse | Chosen. |

## Keeping only what matches

| Option | Verdict |
|---|---|
| Advance the cursor to the first unacknowledged match | One match pins everything after it, so the reproduction needs only one more message. |
| Keep the batches that contain a match | Batches mix subjects. With a match in each batch it keeps everything, and the budget needs another class of bytes. |
| Copy matches into journal records | They are stored twice, and must be copied again at each turn of the log. |
| A file for each subscription | 10,000 syncs for each segment. |
| Shared spill files, indexed by filter | Chosen. The log keeps one contiguous history, and a pin is one journal index. |

These were compared by reasoning, not measured. Three first ideas were dropped while the design was worked through:

- Spilling as soon as the scan meets a match would rewrite all traffic whenever many subscribers are a minute away. It is now the last resort.
- Reading a whole 4 MiB file for each subscriber would read 240 GB for 1,000 subscribers with 60 messages of 16 KB each (computed). Files
  now consist of 64 KiB excerpts, and the index lists them by filter.
- Acknowledging progress from the client would add a journal record and a control record each second for each idle subscriber. One record
  for each 32nd of the budget now advances all idle copies of a server.

The scan first waited until half of the budget was pinned, and published after each eighth. An idle copy's cursor could then be 5/8 of a budget old,
while other servers are sure to keep only about half, and a move sometimes got `cursor_trimmed`. The limits are now a quarter and a 32nd.

A cursor from another server can cover a message by its duplicate. The index therefore lists the duplicates that match.

### The scan's rate

Audits on saturated cores failed `QUIET`: an idle filtered subscription was named as the only pin of half of the log. In the one whose records were kept (seed 996733852), all three
such samples came while a restarted server caught up at about 10 MB/s, and the pinned bytes were back at a quarter within 6 s. The scan passed about 8 MB/s, in steps of 64 small batches
that each wait for a disk thread twice. A simulation with 500 batches a second and disk tasks of up to 200 ms showed the same limit:

| Batches in a step | Pinned MB of 8.4, after 30 s |
|---|---|
| 64 | 2.6 and rising |
| **256** | 1.4, steady |
| 1,024 | 1.4, with longer cycles of the node |

The same audit seed then passed `QUIET`, with at most 34 MB pinned against 89 MB before, on shared cores whose load differed.
A burst can still outrun the scan. Sends then wait, and are not refused. Omitting the name from `pinnedBy` while the scan advances was rejected, since it would only hide the lag.

## A cursor that is ahead

A default timeout would end every subscriber that fails over across a split, which may last for hours. So the wait fails by
itself only when it is provably useless: all servers are in the view, and none knows the messages.

## A subscription that is deleted and created again

One audit run on 8 saturated cores (seed 1325008311) failed `P5` and `P7`: a detached subscriber's second subscription, created at the history floor after
`cursor_trimmed` and a deletion, lacked 8,277 messages from about 101 to 130 s. Its records were not kept, and six repeats had no gap, so **the cause is inferred**.
Its server was killed at about 130 s, where the gap ends, so the new subscription probably took the old one's cursor. In four repeats, that subscription was deleted
while its server was catching up: three times at that server, and each of those needed a second deletion 20 s later.

Such a server does not know the copies that were created during its outage, and so its deletion missed them. It also attached its own copy before it had delivered that copy's
deletion. It now refuses both until it is ready.

That only narrowed the fault. A deletion still missed a copy that was made across a split or within the delivery lag. A new subscription with the same name, owner and filters
then followed that copy, and skipped what the old one had acknowledged. These options were compared by reasoning:

| Option | Verdict |
|---|---|
| Follow only a contiguous range of acknowledgements | The old subscription has acknowledged 0 to 100 and the new one starts at 0. That is contiguous, and is the fault. |
| An id for each creation | Two creations on both sides of a split never merge, and one pins its log for ever. |
| A counter for each name | It cannot be forgotten: a server that has dropped it creates generation 0, which a server that has not then deletes. |
| The wall time of each creation | A creation that has not heard of the deletion survives it, and follows the old cursors, which a merge delivers first. |
| **Tombstones with one logical clock for all names** | Chosen. A creation takes the highest known generation, and a deletion a higher one. A tombstone deletes every lower copy, wherever it appears. The newest tombstone is the clock, so old ones can be dropped. |

A client that fails over with a cursor may create a copy at a server that is catching up. That server would then deliver older tombstones and older cursors of the name, and apply them
to the new copy. So such a copy gets its generation only when the server is ready, and follows no record until then.

0.3.0 replaced the logical clock and the late generation: see [client-1](bugs/client-1-old-acknowledgements.md) and [environment-7](bugs/environment-7-fast-clock-deletion.md).
