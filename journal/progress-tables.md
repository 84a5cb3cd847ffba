# Progress reports without expansion

## Problem

Reports carried compact frontiers, and a leader expanded each to take minimums, about 165 times a second. Expansion stopped only at stable streams. While one server is absent nothing
becomes stable, so each stream of the absence stayed in each expansion. Idle held streams were repeated in every report.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Literal deltas over all unstable streams | A new link needs the full state, and a leader keeps it for each member. Both grow with the absence. |
| Compact frontiers, compared by a search for their common ancestor | Exact and local. It repeats the walk in each round while a server catches up, and does nothing for held streams. |
| Each report as an index into the leader's own delivery order | One number, but it understates what two sides of a split share, and full logs need that to merge. |
| Literal rows for the streams that somebody tracks | Chosen. |

## Decision

A server knows its own position in any stream in constant time, so it answers in place of the leader's expansion. It tracks the streams of its compact frontier and those with pending
batches. Leaders spread the union, and everybody reports a row for each. A stream that all connected servers have passed leaves the tables, stable or not.

Each delivered entry is true by itself and implies its causal past. So a missing row can delay stability or a grant by a round, and never makes one false. A leader also tracks the unstable streams in the stored minimums of
unreachable servers. The one remaining walk over opening frontiers marks streams stable, once for each stream.

A delta names its base version. A receiver that lacks that version asks for the full state. Minimums stay self-contained, since they are stored and relayed much later. Members that are catching up have their own
minimum: with a shared one, status named the whole site as holding stability back.

## Control traffic

Bytes a second at the busiest leader of 1,000 simulated servers with 14 streams. One run each.

| Frames | First version | Now | Change |
|---|---|---|---|
| Progress to the site | 35,800 | 17,900 | A row carries a small key in place of the stream's id |
| Progress to other leaders | 6,900 | 3,600 | The same |
| Reachability | 15,300 | 0 | Sent only to a follower whose summary has another digest |
