# backlogfix-1: Concurrent starts of one durable subscription skip messages (partly fixed)

**Found by** an independent tester of the fixes for durable subscriptions, a model.

**How it showed.** Both sides of a split stored messages and then created one name at `latest`. After the heal, the app got 0 of 100 holds and all 100 releases.

**Cause.** The fix of api-1 replaced a start only by an earlier one. Neither of two concurrent starts is earlier.

**Fix.** A server continues after what both starts cover, if its history still has that, and the others follow it. If no server's history has it, each copy keeps its start. That is open: each side then has only the other's early messages, so no server could serve both, and a common start would end the subscription with `CURSOR_TRIMMED`. Only messages from before one of the two creations are skipped.

**Cost.** None.

**Test.** `DurableMergeScenarioTest.concurrentStartsSkipNoMessage` fails without the fix. `concurrentStartsSkipNoMessageAfterBothLogsTurnedOver` is expected to fail.
