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

The context is a frontier (what the server has delivered or acknowledged, and the client's token) and the producer's
mark. It is fixed at the run's first submission, when its predecessors have arrived, and stays the same when the run goes to another
sequencer. A copy at or below the mark replaces nothing. A duplicate adds its position to the value, and never inserts it.

A producer's pipelined messages are not in each other's contexts, so producer order replaces too. For a name with two messages under
one number, that made the result depend on the order of delivery. A named message therefore replaces only what its batch depends on,
except in a side stream, where a gap in the numbers has no dependency.

**A bug that the model shared.** The model agreed with every snapshot in 800 seeds. A count of messages that replace each other then found
860 among 197,000. Of a sample of 418, 358 were a producer's held resend whose token covered its own next message, so the subject lost its newest value.
Between one producer's messages only the numbers decide now. A check that needs no model, that a subject with one writer ends with its last
message, fails at seed 82 without that rule. 3 such pairs remain among 195,000 messages, in runs that lose up to a fifth of the acknowledgements and
move clients across splits every second. They are the two limits on resends.

Not built: a resend could replace only its first token and what is stable, which excludes every such pair. But an app that has not read the old value
would then leave it in the state after any failover while a server is absent, and its deletion would do nothing. Or a resend could carry its age, and use the frontier that its server had at that time. That would keep both values when two
clients cross a split in opposite directions. It needs a history of frontiers by time, and MQTT clients cannot send an age.

## Other decisions

- **Format.** Contexts follow the payloads as a zstd skippable frame, so such a batch cannot use LZ4. Bit 62 of a sequence number marks the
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
