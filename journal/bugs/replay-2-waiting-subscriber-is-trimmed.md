# replay-2: A merge trims a subscriber that waits for its cursor (open)

**Found by** an independent tester of recorded histories, a model.

**How it shows.** An app read 70 MB on one side of a split, and resumed on the other, which had stored one message. The budget was 64 MiB. The app stayed connected through the heal, and got `cursor_trimmed` in place of that message.

**Cause.** A subscription starts only when its server has delivered its whole cursor, and protects no history until then. The history has one floor, so the backlog, which the app has read, pushes out the earlier message that it has not.

**Not fixed.** Two fixes were built, and run against the tests below.

| Attempt | Result |
|---|---|
| The waiting subscription pins the history from its first unread record. | The backlog is pinned too, and the log fills before it reaches the cursor. 60 s after the heal the server had delivered 352 of 441 messages. A stopped server is worse than an announced loss. |
| The subscription starts at once, and skips what its cursor names. | It repeated a resent message whose first copy the cursor covers, since that copy had not arrived. It also repeated messages of the backlog, which was not traced. |

So the unread messages must be kept until the cursor is delivered, and the backlog must not. That takes a second floor, for journal records and single batches, or spill files for such subscriptions. Neither was built, so this is no proof.

**Cost.** None.

**Test.** `CursorAheadScenarioTest`. `subscriberGetsItsUnreadMessageAfterABacklogAboveTheBudget` is an expected failure, and each attempt fails another assertion.
