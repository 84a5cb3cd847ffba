# A producer's previous message is an implicit dependency

## Problem

Deduplication keeps one high-water mark for each producer. That is right only if every server
delivers a producer's messages in order. The starting design relies on the client's token for
that, but a named producer that restarts from its own outbox has no token. If it resumes at
sequence 101 on the far side of a split, a server there would deliver 101, raise the mark, and
after the heal discard 1 to 100 as duplicates: acknowledged messages lost. This was found by
reasoning while writing the publish session.

## Options

1. Keep a set of delivered ranges for each producer. Nothing is lost, but a release could be
   delivered before its hold, and the table is no longer one number for each producer.
2. Do not store the run until the predecessor arrives. Safe, but the isolated site stops working
   for that app.
3. Store the run in a side stream, acknowledge it as held, and deliver it when the producer's mark
   reaches the previous number.

## Decision

Option 3. Shared streams need no check at delivery, because a run is admitted only after its
predecessor is delivered at the accepting server or is earlier in the same route.

Two consequences:

- A producer that really skips numbers would be held forever. When the whole roster is in the view
  and no side stream is held, the server refuses such a run with `sequence_gap`.
- The dependency is on a message, not on one copy of it. At a view change, the copy that lies in
  the cut can come later in a server's own order than the side-stream batch that follows it. The
  view reader postpones such a batch and its successors until that copy is shown.
