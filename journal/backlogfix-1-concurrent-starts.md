# backlogfix-1: Concurrent starts of one durable subscription skipped messages (partly fixed)

**Found by** an independent tester of the fixes for durable subscriptions, a model.

**How it showed.** Both sides of a split stored messages and then created one name at `latest`. After the heal, the app got 0 of 100 holds and all 100 releases.

**Cause.** The fix of api-1 replaced a start only by an earlier one. Neither of two concurrent starts is earlier.

**Fix.** A server continues after what both starts cover, if its history still has that. A first version kept each start otherwise, which still skipped messages silently. Now such a server sends the client to a copy that has
the messages. If both logs have turned over, each side has only the other's early messages, and no server could serve both in order. The app then gets `CURSOR_TRIMMED`, or a gap event if it accepts one. The copies keep
their backlogs meanwhile: replacing them by copies at the common start would have dropped their spill files. [backlogfix-4](backlogfix-4-acknowledgement-covers-later-start.md) has the mechanism.

**Cost.** After both logs have turned over, the app must accept the gap once.

**Test.** `DurableMergeScenarioTest.concurrentStartsSkipNoMessage` fails without the first version. `DurableStartScenarioTest.gapBetweenTrimmedStartsIsReportedAndKeepsTheBacklog` requires the gap event.
`concurrentStartsMissNoMessageAfterBothLogsTurnedOver` demands the messages of both sides, and is expected to fail.
