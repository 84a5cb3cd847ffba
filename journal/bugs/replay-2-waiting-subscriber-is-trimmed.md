# replay-2: A merge trims a subscriber that waits for its cursor

**Found by** an independent tester of recorded histories, a model.

**How it shows.** An app read 70 MB on one side of a split, and resumed on the other, which had stored one message. The budget was 64 MiB. The app stayed connected through the heal, and got `cursor_trimmed` in place of that message.

**Cause.** A subscription starts only when its server has delivered its whole cursor, and protects no history until then. The history has one floor, so the backlog, which the app has read, pushes out the earlier message that it has not.

**Failed attempts.**

| Attempt | Result |
|---|---|
| The waiting subscription pins the history from its first unread record. | The backlog is pinned too, and the log fills before it reaches the cursor. 60 s after the heal the server had delivered 352 of 441 messages. A stopped server is worse than an announced loss. |
| The subscription starts at once, and skips what its cursor names. | It repeated a resent message whose first copy the cursor covers, since that copy had not arrived. It also repeated messages of the backlog, which was not traced. |

**Fix.** The unread messages must be kept until the cursor is delivered, and the backlog must not. A waiting subscription now gets a pin like a persistent MQTT session (`WaitingReaders`), whose
spill files also record the duplicates that the cursor covers. The scan copies no batch that the cursor covers, since live messages alternate with those.

**Limits.** The files share the sessions' quota and have no views. The pin ends with the connection. In those three cases the subscriber still gets `cursor_trimmed`.

**Test.** `CursorAheadScenarioTest`. It has not run on real processes.
