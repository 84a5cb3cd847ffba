# Retained state

**Status: a design and draft classes. They are not wired in, do not compile and have never run.** Every result below is
reasoning, not a measurement.

## Problem

A new app cannot replay trimmed history. Each subject needs a multi-value register that converges in any delivery order.
The hard part is resends: one message can have several copies with different causal pasts, and servers deliver different
copies first.

## What a message replaces

| Option | Failure |
|---|---|
| The batch token of the first delivered copy | Servers that deliver different copies first diverge. |
| The batch token of every copy | A resent hold whose batch follows its own successor deletes that successor. After one sequencer failure, two racing messages that are resent in the opposite order delete each other. |
| The same, but a copy that follows another copy replaces nothing | It needs the position of every earlier copy, which is unbounded. The two racing messages still delete each other. |
| Each copy is a value | A late unacknowledged copy of a hold restores it after its deletion. |
| A timestamp | Safety would depend on clocks. |
| **A context for each run, fixed by the accepting server** (chosen) | See the limits. |

The context is a frontier (what the server has delivered or acknowledged, and the client's token) and the producer's
mark once that frontier is delivered. It stays the same when the run goes to another sequencer. A copy at or below the
mark replaces nothing. A duplicate adds its position to the value, and never inserts it.

Limits:

- Two messages that race within milliseconds can both stay although their tokens are ordered.
- Two clients that cross a split in opposite directions, each resending to one subject, delete each other's value.
- A held resend whose token covers a successor of its first copy replaces that successor, since the mark is not known yet.
- One producer name with different messages on both sides of a split makes the producer-order rule depend on delivery order.

## Other decisions

- **Format.** The header `meridel-retain: 1` marks a message, and an empty payload deletes. Contexts follow the payloads as a
  zstd skippable frame, so such a batch cannot use LZ4. Bit 62 of `acknowledgedSequence` marks the batch, because clients
  of 0.1.0 reject a longer header.
- **Causal test.** `StreamTable.implies` reads every stream opened since an old value. `CausalPast` lists only the streams
  that are concurrent with the context.
- **Threads.** The state is a persistent tree that disk threads update. The protocol thread handles batches only.
- **Files.** State in checkpoints would cost the protocol thread time in proportion to its size. It has its own files, which a
  journal record commits. Unsaved deliveries pin the log for about one segment.
- **One repair.** After an adopted baseline, a damaged file or an unreadable batch, a peer's snapshot replaces the state.

## Remaining work

1. Wire: `BatchHeader.hasRetained`; `RetainedBlocks.getContextLength`; envelopes and the trailer in `BatchAssembler`;
   `RetainedFrame` in `PeerFrame`.
2. Core: the journal records `RetainedSaved`, `RetainedUnsaved` and `RetainedDelivery`; `Log.getRetainedFiles`; the context in
   `PublishSession`; the flag in `StreamWriter`; calls from delivery, recovery, checkpoints, adoption, readiness and the floor's pin.
3. A known bug: `StateFiles` consumes its iterator inside `writeFile`, which repeats its content function on a full disk. It
   would lose a page. Encode the page first.
4. Quota: check a run's growth against the latest state in the server's `PublishSession`, so that replacements and deletions pass.
5. Client: fetch the state as one request that restarts after a failover, and then subscribe after its cursor.
6. MQTT: send the last value by `ACCEPTANCE_ORDER`. A resumed session rereads unfinished exchanges from the log, where it
   would never find a retained value, so those need their own rule.
7. The command line, the example, the simulator's oracle, tests, measurements and the manual.
