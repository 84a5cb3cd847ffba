# lastfix-1, lastfix-3: A server that had just resumed used its stale list of durable subscriptions

**Found by** an independent tester of the last fixes, a model.

**How it showed.** An app created a subscription at `latest` while another server was paused, and restarted at that server as soon as it resumed. It got its 100 acknowledged messages again and 1,000 older ones, there and at its next attachment elsewhere (lastfix-1).
If the name was deleted and created again during the pause, the app attached to the deleted subscription and ended with `NOT_FOUND` (lastfix-3). A deletion there did not find a new name.

**Cause.** A creation and a deletion wait only for the members of the view. A paused server leaves the view but stays ready, so it answered before it had delivered their records.

**First attempt.** With the fix of [creationfix-1](creationfix-1-abandoned-creation-rewinds.md), the stale start yields to the existing one if that arrives in time. A server that stayed alone for 0.5 s, or behind for 3 s, still confirmed its own.

**Fix.** After a pause, a server refuses first attachments and deletions with `UNAVAILABLE`, as after a start, until a `ComponentBarrier` for its previous view has passed (`PauseCatchUp`). The barrier counts once that view is back, or the links have had 3 s to return.
`PauseBarrier` was rejected without a trial: it asks one server of each site, which can have been paused too, and gives up after 10 s. A client that reconnects names its subscription and cursor, and is accepted as before.

On real processes, 11 of 16 rounds failed without the fix and none with it. They paused one server of a second site, a whole site behind a narrow link, and two servers of one site twice in a row.

**Limits.** A server whose links stay down for 3 s is a side of a split, as in [K18](K18-repeats-after-move.md), and so is one whose monotonic clock omits the pause. A full server does not wait, since only its apps can free its log.

**Cost.** After a pause of over 0.4 s, these requests wait for about 0.6 s, for 3.5 s if a member is gone, and for the whole backlog: 17 s for 70 MiB at 40 Mbit/s. A subscriber tries its other servers meanwhile, and a deletion fails.

**Test.** `DurableStartScenarioTest.serverThatHasJustResumed*`, whose five cases fail without the fix. They repeat a refused request, as the client does. Their first versions did not, and one kept the links cut until it had an answer, which is K18.
