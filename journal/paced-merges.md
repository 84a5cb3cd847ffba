# Paced merges

## Problem

A server that delivers foreign backlog ahead of its view makes its new messages depend on data that the others lack. A
subscriber has the same problem in small: live messages wait behind the backlog in its queue.

## Paced against unpaced

Simulator, 3 sites of 2 servers, 80 ms, links of 2 MB/s and one of 0.5 MB/s, 20 s of backlog, before detours existed:

| | Live p99 between the two sites that stayed connected | Caught up after |
|---|---|---|
| Paced | 45 ms | 138.1 s |
| Unpaced | 72,162 ms | 138.5 s |

Pacing costs no convergence time when a link is the limit, so it is the default. `PacingScenarioTest` fails without it.

## The grant rate

The first version started at 20,000 messages a second for each stream, grew 6 times a second while the lag was under 40 ms,
and stopped above 80 ms. Its faults:

| Fault | Evidence | Change |
|---|---|---|
| It could not see the client's queue of 16 MiB or the server's of 8 MiB | Real processes, 20 million messages of 32 bytes, load average 80: live p99 510 ms | The client reports how long events wait |
| The first grant was a burst | Simulator, 5,000 msg/s of backlog: live p99 475 to 754 ms | Start at the live rate, at least 1,000; then 3 ms |
| A grant that touched a batch released all of it, in each round | By reading | The excess is paid off while subscribers lag |
| Live batches behind backlog were exempt | With unequal links they were released in a burst at the end: p99 387 to 533 ms | A batch that has waited longer than a grant takes is backlog; then 45 ms |
| A lagging subscriber could keep two views apart for ever | By reading: the floor ignored the streams' growth | The floor is growth plus backlog over the remaining time |

A grant takes 0.1 to 0.3 s to show as lag. The rate grows up to 16 times a second at no lag and not at all at 40 ms, 1.5 times
a second for 3 s after any excess, and never beyond 4 times what is used. Between 40 and 160 ms the grant slows in proportion,
so that the queue drains without a full stop. These constants come from that delay and were not searched.

A fixed age of 300 ms for live batches was wrong: in a large cluster a grant takes longer than that, so each paced batch would
make the next one old, for ever.

## Slow subscribers

A subscriber of 500 msg/s, with 240 msg/s of live traffic, stretches a 23 s merge to 78 s, which is its own limit: 20,000
messages at 260 spare a second. The other subscribers' p99 stays at 3 ms. Its own was 838 ms at first and 443 ms in a shorter run
after the changes, so it still misses 250 ms; the likely cause is the initial rate, which is twice what it takes.

## Slow members

Options for when a member stops counting:

| Rule | Verdict |
|---|---|
| Never | One bad disk sets the pace of every site |
| When it is 5 s behind | Also drops a member at 70% of the others' speed, whose clients then wait |
| When the merge would miss its deadline | Switches pacing off exactly when a link is too narrow |
| When it stores under a quarter of what another member of its cell does | Chosen. Members of a cell share their links, so the difference is the member's. |

Only the last was built. `BacklogScenarioTest.stragglerDoesNotPaceItsView` compares it with the first.

## Large merges with real processes

Empty payloads, 2 sites of 2 servers, tmpfs, two full subscribers at each server.

| Backlog a side | Load average | Time | Live p99 | Note |
|---|---|---|---|---|
| 100 million | 22 | 10.5 s, 9.7 million msg/s | 381 ms, about 180 ms after the first 3 s | Before the baseline lag was capped |
| 60 million | 72 | 15.1 s, 4.0 million msg/s | 253 ms | The grant followed the subscribers' lag throughout |
| 100 million | 100 | 14.5 s, 6.9 million msg/s | 191 ms | Peak heap 311 MB |
| 1 billion | 170 to 210 | about 305 s; the other side under 125 s | failed | See below |

The subscribers are the limit, not transfer or delivery: held backlog stayed at its cap. In the billion run one side sat at the
floor of 2 million msg/s for minutes, and reached 10 million for a while. The rate could decay below the floor, where it had no
effect; it no longer can, but the run was not repeated. Some subscribers fell behind and were trimmed.

That is an open fault. A subscriber that stalls for 2 s stops counting, the merge then runs at full speed, and it cannot catch up,
although it may be faster than the floor. Holding the floor for such a subscriber for a longer time should fix it, and is untried.

## A grant that never moves

With disk faults, some simulated merges stayed held for `pacing` until the run ended. A member that grants nothing stays
level for as long as nobody delivers, so it never leaves the view. A stream is now delivered without a grant once that has
not moved for 5 s. Of seeds 2301 to 2700 with `--disk-faults`, six failed before and two fail after (2345 and 2368). The
change alters what a seed does, so that is weak evidence, and why the grant stops in these runs is not established.
