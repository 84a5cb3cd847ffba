# Retained state

## Problem

A new app cannot replay trimmed history. Each subject needs a multi-value register that converges in any delivery order.
The hard part is resends: one message can have several copies with different causal pasts, and servers deliver different
copies first.

## What a message replaces

These options were compared by reasoning, and only the last was built.

| Option | Failure |
|---|---|
| The batch token of the first delivered copy | Servers that deliver different copies first diverge. |
| The batch token of every copy | A resent hold whose batch follows its own successor deletes that successor. After one sequencer failure, two racing messages that are resent in the opposite order delete each other. |
| The same, but a copy that follows another copy replaces nothing | It needs the position of every earlier copy, which is unbounded. The two racing messages still delete each other. |
| Each copy is a value | A late unacknowledged copy of a hold restores it after its deletion. |
| A timestamp | Safety would depend on clocks. |
| Only the client's token | An MQTT client or a new command has none, and could never replace a value. |
| **A context for each run, fixed by the accepting server** (chosen) | See the limits in docs/retained.md. |

The context of a first transmission is a frontier (what the server has delivered or acknowledged, and the client's token) and the producer's
mark. It is fixed at the run's first submission, when its predecessors have arrived, and stays the same when the run goes to another
sequencer. A copy at or below the mark replaces nothing. A duplicate adds its position to the value, and never inserts it.

A producer's pipelined messages are not in each other's contexts, so producer order replaces too. For a name with two messages under
one number, that made the result depend on the order of delivery. A named message therefore replaces only what its batch depends on,
except in a side stream, where a gap in the numbers has no dependency.

**A bug that the model shared.** The model agreed with every snapshot in 800 seeds. A count of messages that replace each other then found
860 among 197,000. Of a sample of 418, 358 were a producer's held resend whose token covered its own next message, so the subject lost its newest value.
Between one producer's messages only the numbers decide now. A check that needs no model, that a subject with one writer ends with its last
message, fails at seed 82 without that rule. 

## Resends that replaced each other

The runs lose up to a fifth of the acknowledgements, move clients across splits every second, and put half of the messages on a few subjects.
While a resend took its new server's frontier, the count, in which a pair of two resends appears twice, was 3 among 195,000 messages, and 2,160 among
451,000 with the long splits of `--disk-faults`. Of a sample of 86, 40 were clients that crossed a split, and 46 a token that covered the resend's own first copy.

A cycle needs a context that was fixed after a copy of its message was stored. So a resend must use a context from before its first transmission.
The options were compared by reasoning, and only the last was built.

| A resend replaces | Failure |
|---|---|
| Its first token and its new server's frontier | Clients that cross a split still delete each other's values. |
| Its first token and what is stable | X follows M at server A. X's resend at B depends on neither, and can become stable while M is still in a backlog. M's resend at B then replaces X. |
| The frontier that its new server had at the first transmission | It needs a history of frontiers by time, and trusts clocks. |
| Only its producer's earlier values | A release would not remove the hold that its client had received. |
| **Its first token and its producer's earlier values** (chosen) | If the first copy is lost, a value that the client had not seen stays, even after a deletion. |

That cost had first ruled the option out. It is accepted because an extra value is safe, and a missing one is not. The first token travels in
its own frame, `ResendRetained`, so other runs are unchanged on the wire. It is stored as the run's context, so the order of delivery still does not matter.

The simulator now fails on any such pair. It found none in 300 seeds (147,155 messages), or in 300 with `--disk-faults` (135,750). With the
server ignoring the first token, seeds 2, 10 and 11 of the first 16 with `--disk-faults` fail.

That left the resends of an [earlier process](#resends-of-an-earlier-process), which has no first token.

## Other decisions

- **Format.** Contexts follow the payloads as a zstd skippable frame, so such a batch cannot use LZ4. Until 0.4.0 it was always zstd, which [cost a quarter of the rate](live-limits.md#each-interface)
  for payloads that do not compress; the readers of every release ignore bytes after uncompressed payloads. Bit 62 of a sequence number marks the
  batch, because clients of 0.1.0 reject a longer header. The command of 0.1.0 read such batches from a running cluster.
- **The flag is in the delivery record too.** The first design remembered the received batches with the flag in a range set, which each
  checkpoint had to carry for replay. The same bit in `DeliveredBatch` removed that.
- **Causal test.** `StreamTable.implies` reads every stream opened since an old value. `CausalPast` lists only the streams
  that are concurrent with the context. It relies on `maxImpliedSequence`, which an adoption did not raise for streams that it left alone.
- **Threads.** The state is a persistent tree that disk threads update. The protocol thread handles batches only.
- **Files.** State in checkpoints would cost the protocol thread time in proportion to its size. It has its own files, which a
  journal record commits. Unsaved deliveries pin the log for about one segment.
- **One repair.** After an adopted baseline, a damaged file or an unreadable batch, a peer's snapshot replaces the state. The first design
  pinned the log during that copy. A server that must pass many budgets of backlog to reach the snapshot's cursor would then never get there.
- **Order.** Clients lack the opening frontiers to sort by tokens, and timestamps are not causal. Each value has the rank at which its
  server applied it, which a copy from a peer keeps.
- **Quota.** A check against the state alone lets a window of small messages overshoot tenfold, since each counts 256 bytes. A sum of the
  bytes in flight refuses a pipeline of updates to a few new subjects. So each server reserves growth by subject.

## MQTT

A session has one position, which trails the state by up to a second if its filters are quiet.

| Option | Failure |
|---|---|
| Send the state, and continue from the position | A topic goes back to older values, and the newest arrives twice. |
| Move the position to the state's cursor | The session's other filters skip messages. |
| Drop what only the new filter matches up to the cursor | If the awaited value never appears in the log, the filter stays silent. |
| **Send the values that the position covers, and each other one when the reader reaches it** (chosen) | The new filter can get messages that are not retained from just before its SUBSCRIBE. |

A resumed session rereads unfinished exchanges from the log, which may lack a retained value. So the session stores only which filters
still await their values. Its next connection ends such an exchange, with PUBREL at QoS 2, and sends the state again.

The Paho suite's `test_retained_message` expects exactly the publisher's user properties. A value has no cursor to report, so it gets `id` and
`token` only on request. That case, `test_retained_messages` and `test_subscribe_options` pass unchanged.

## Speed

A million subjects, as in docs/retained.md, on the same 12 cores.

| Version | Load, s | Restart from files, s | Publishing, s |
|---|---|---|---|
| One tree update for each message; pages coded by reflection | 3.9 to 9.9 | 17 to 18 | 8.4 to 11, until one server had applied all |
| Bulk updates; sorted pages, coded by hand, that share origins; a fixed heap | 3.4 to 10.0 | 3.5 to 4.3 | 13.6 to 14.5, until all three had |

- Wrong guess: that the reflective codec bounds a load. Loads did not get faster. Their variation of three times is unexplained; young collections paused the
  servers for up to 0.6 s and the client for 0.8 s, and a value is about seven objects.
- Bulk updates alone, on 8 cores with the serial collector and a heap that grows from 48 MiB, gave restarts of 16 to 22 s against 18 to 22 s, and loads of 6 to 21 s
  against 3 to 22 s. The benchmark now uses the server's own collector. The other changes were not measured separately.
- Leaves that keep their values encoded would remove most objects. That is not built.
- The first benchmark showed a server as ready 2 s after it lost its files. Its links had been down "for ever" at its start, so it gave up on its peers at once.

## Simulations

| `bin/simulate --retained` | Seeds | Failures |
|---|---|---|
| alone | 1,000; 6,000 before the rule on a producer's numbers | None |
| `--full-logs`, `--overload` | 500, 100 | None |
| `--disk-faults` | 1,000 | Seed 66 exceeds the budget of 2 MiB by 30 KB. Seed 228 keeps the buffer of a peer frame after an adoption. |
| `--wipes` | 500 | Seed 66, as above |

No snapshot differed from the model. While a page could take the segment that the log keeps back, 5 of 1,000 seeds of `--disk-faults` and 2 of 500 of
`--full-logs` exceeded the budget; other changes to the accounting fell between the two sweeps.

The buffer of seed 228 was not reproduced. By reading, a reordered batch that an adopted baseline covers stayed until its fetch had been idle for 10 s. It is now dropped at once.

## A slow load after a restart

On 8 exclusive cores, the load after a restart from files took 14.2 and 10.2 s, and the others about 4 s. The first guess was the client's collector. The server's log of
collections showed 6 s of tree updates instead: a save was due after one segment, 64 MiB or 400,000 messages, and a read waits until those are applied again.
A save is now also due after 65,536 changed subjects. That load then took 3.1, 3.5 and 3.1 s, and the restart no longer than before.

## Resends of an earlier process

These were at first taken for first transmissions, so that named producers could replace any value. In about 3,000 seeds, seed 63 of
`--disk-faults --retained` then failed. A restarted named producer resent M at a merging server that had not delivered M's first copy.
That server had acknowledged other sends whose tokens covered X, a successor of M. So M and X replaced each other. Only the last option was built.

| Option | Failure |
|---|---|
| Leave acknowledged, undelivered tokens out of a named message's context | It removes this case but not that of a split, and a named message no longer replaces what its server has just acknowledged. |
| Treat every MQTT packet with DUP as a resend | At QoS 1 it gets a new id, so it is another message and forms no cycle. |
| Replace only what every copy replaces | A later copy can restore a value, so each replaced value must stay for a whole split. |
| Give each value the highest number that it has replaced of each named producer, and ignore a copy that such a value covers | It needs a new page format, and does not cover two resends that cross. |
| Replace what the new process's token covers | An app that reads the state before it publishes its outbox removes its own message's successor. |
| The same, if the server has delivered the token and no copy of the message | Two restarted producers that cross a split and read there still remove each other's values. |
| **A possible resend without a first token replaces only its producer's earlier values** (chosen) | Another producer's value stays, even if the sender has read it and deletes the subject. |

The rule covers named messages that are not declared new, MQTT retransmissions under a recorded id, and all of protocol version 1. MQTT cannot declare a
number new. The cost is accepted because an extra value is safe, and a missing one is not.

Three scenario cases failed before the change and pass after it, as does seed 63. So do seeds 1 to 500 of `--retained` (232,628 retained messages) and 1 to 400
with `--disk-faults` (184,069). The quota had assumed that a message replaces all values of its subject, so it now subtracts only the producer's own for these.

**What remains** is a true first transmission that a stalled server submits after its own resend's successor. It follows from reasoning, and no seed has shown it.
