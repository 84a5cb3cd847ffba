# Each batch carries its whole dependency frontier

## Problem

A batch must name its causal predecessors, and each delivered message needs a token that can be
compared with other tokens. The starting design listed only the entries that changed since the
stream's previous batch.

## Options

| Option | Header cost with 14 live streams | Consequence |
|---|---|---|
| Changed entries only | about the same under load, since every live stream advances between two batches; less when idle | A reader that starts in mid-stream (a resumed subscriber, a repair, a client) must first rebuild the cumulative frontier, also after the earlier batches are trimmed. |
| Whole compact frontier | 8 bytes of id and 1 to 5 of sequence for each entry: 130 to 180 bytes | A batch is self-contained. A token is `dependencies + (stream, sequence)`, and the client computes it. |

The byte counts are computed from the format, not measured.

## Decision

The whole compact frontier. Under the load that matters the delta form saves almost nothing, and
it would have put per-stream state into every reader. Entries that the stream's opening frontier
implies are still left out, and a writer rolls its stream when eight entries have gone idle.

The same reasoning put the delivered frontier into every journal record. The first plan was an
anchor record at every 64th index, but 64 records of large batches can span more than a 64 MiB
budget, so retention could not have moved the start of history finely enough.

## A wrong guess

Rolling on a fixed timer would have made all sequencers roll together. Each new opening frontier
would lack the other streams' final positions, which leaves 13 idle entries and triggers the next
roll, forever. The timer is random, so one writer rolls first and its opening frontier covers the
idle entries for everybody.
