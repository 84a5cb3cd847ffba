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
  tombstones forever, or could delete a subscription that was created again. A deletion names copy ids instead.
- A start position is not an acknowledgement. A copy created after a failover starts at what the client had *received*.
  Joining that into the first copy would skip messages that were never processed, so only acknowledged cursors spread.
- What remains: up to a second of repeats at a server that had no copy, and a fresh start across a split.
- That fresh start was first placed at the received cursor too. An app that failed over across a split and then crashed
  skipped what it had received and not acknowledged. The client now sends its acknowledged cursor with each resumed subscription.
