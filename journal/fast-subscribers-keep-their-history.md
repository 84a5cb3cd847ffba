# Fast subscribers keep their history

## Problem

Once [no site waited for its subscribers](nothing-waits-for-the-slowest.md), [a check](check-of-range-fetch-and-bulk-path.md#findings) found fast ones that ended with `CURSOR_TRIMMED`
in merges of full logs. In each case the client stayed at a server that could not serve it, or gave up, while another server still had its history.

## Rule

A subscriber that gets no events looks for a server with its history, and that server keeps the history for the bounded time in which the subscriber can arrive.

| Cause | Change |
|---|---|
| A stalled server gave no advice unless a peer had space, and a full peer declined. A full log keeps almost no history, so the peer trimmed within the second that the advice takes. | A server that a slow subscriber fills, and that has live ones, sends its delivered frontier to its site peers. They keep what follows for up to 3 s, and accept its clients even when full. |
| The client counted replies. While one server restarted, two replies of the other ended the subscription. | It counts addresses. If some are unreachable it stays connected, and probes them for 30 s. This replaces the retries after a handshake timeout. |
| A restarted server had lost its pins, and trimmed before the subscriber had reconnected. | It trims nothing for 2 s. |
| A subscriber waited at a wiped server, and counted as attached, which ended its lease. | It is listed only once its cursor is delivered. The client probes for a server that has delivered it. |
| A server could trim a cursor between accepting a move and the arrival. | It keeps that history until the arrival, for up to 3 s. |

The warning about persistent sessions came from such a waiting subscriber, whose spill files share their quota. It now says so.

## What failed

- **Leases that yield to live traffic,** like those for a failed peer. Backlog in flight alone took the free space below the live margin, so the trimmer passed them, in a full log at once. They are now hard limits.
- **A lease of 3 s for each accepted move.** It paused the target's simulated merge for 2.5 s after the subscriber had arrived.
- **The first 13 scenarios passed without the fix.** Their subscriber moved while the logs filled, before the merge, and their wiped server caught up too fast.

## Runs

Three sites on 3 cores, with budgets of 128 MiB on tmpfs that 16 KB messages fill in a split. Two command-line subscribers, one of them filtered, have all addresses of site 1. Each cell is one run unless stated.

| Fault in the merge | Before | After |
|---|---|---|
| A subscriber stalls site1-1, which is killed after 12 s | Both trimmed | Both complete |
| The same, but site1-1 pauses for 3 s | Not run | Both complete, in two runs |
| The site restarts, their server last | Both complete | Not run |
| The same, after both subscribers have stopped for 6 s | Both trimmed | The filtered one is trimmed, in two runs |
| Their server is wiped, and returns before its restarted peers | Both complete | Both complete |

So the wiped server's case was not reproduced on processes. In the simulator, with a slow disk at that server, the subscriber stayed there until both peers had merged all, and now leaves.

The runs after the change preceded the hard limits of move leases, except for the second pause.

## Open

- A server pins the cursor that it has sent, and a client resumes after the one that it has received. So a subscriber that has stopped can be trimmed if its server crashes. That is the likely cause
  of the filtered subscriber's end above, and was not verified. It stays, as a [stated limit](../docs/retention.md#slow-subscribers): that subscriber lagged by over half of the budget, and was neither connected nor reading.
  Pinning what the client has returned credit for would remove it, but a stopped filtered subscriber, which now costs nothing, would then stop its server for 30 s.
- A host that is merely slow sends no notice. Its subscribers have one copy of their history once it lags by half of its peers' unpinned budget.
- A move lease can delay live traffic at a log with no free space, for up to 3 s.
- The random simulations do not use `SubscriberFailover`; only the scenarios do.
