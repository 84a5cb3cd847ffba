# backlogfix-1: Concurrent starts of one durable subscription skipped messages (partly fixed)

**Found by** an independent tester of the fixes for durable subscriptions, a model.

**How it showed.** Both sides of a split stored messages and then created one name at `latest`. After the heal, the app got 0 of 100 holds and all 100 releases.

**Cause.** The fix of api-1 replaced a start only by an earlier one. Neither of two concurrent starts is earlier.

**Fix.** A server continues after what both starts cover, if its history still has that. A first version kept each start otherwise, which still skipped messages silently. Now such a server sends the client to a copy that has
the messages. If both logs have turned over, each side has only the other's early messages, and no server could serve both in order. The app then gets `CURSOR_TRIMMED`, or a gap event if it accepts one. The copies keep
their backlogs meanwhile: replacing them by copies at the common start would have dropped their spill files. [backlogfix-4](backlogfix-4-acknowledgement-covers-later-start.md) has the mechanism.

**Open.** No rule at the creation removes the rest. Only the copy that was created first in real time is complete, and clocks cannot prove which that is. The two copies together have everything, though, and two designs would serve it; neither is built.

| Design | Assessment |
|---|---|
| The client reads the other side's early messages at its own server, and is then sent to the other copy | An app that lists only its own site would be stuck for good, which is worse than the gap. |
| A copy fetches what its start skipped from the other copy, as spill files that precede its own | This is the server's original order of delivery, so it is causal. It needs a transfer of spill files between servers, which would also complete restored copies. **Build this one.** |

**Cost.** After both logs have turned over, the app must accept the gap once.

**Test.** `DurableMergeScenarioTest.concurrentStartsSkipNoMessage` fails without the first version. `DurableStartScenarioTest.gapBetweenTrimmedStartsIsReportedAndKeepsTheBacklog` requires the gap event.
`concurrentStartsMissNoMessageAfterBothLogsTurnedOver` demands the messages of both sides, and is expected to fail.
