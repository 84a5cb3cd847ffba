# diskfix-1: the replacement of a drained server of two never ended

## Symptom

Found by an independent tester of the fixes for disks, a model. It was a regression of the fix for operator-1.

## Cause

The command first waited until every member was audited. A draining server is no holder, so the other never was.

## Fix

That wait is skipped once the old server drains, as it already was when the same command had begun the drain. The wait for two holders remains.

## Cost

None.

## Tests

`DiskRemovalScenarioTest.drainedServerOfTwoIsReplaced`
