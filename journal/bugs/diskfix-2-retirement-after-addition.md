# diskfix-2: a dead server needed `--force` once its successor was added

## Symptom

Found by an independent tester of the fixes for disks, a model. It was a regression of the fix for operator-9.

## Cause

A new server counted as a wiped one.

## Fix

A log has replaced no other if its server finds, before any addition of it is delivered, that no member lists it. The first version looked only after
the catch-up, and missed an addition that came sooner.

## Cost

A server that starts after its addition, or after a founding with `--bootstrap`, still counts as wiped until it has been in a whole view.

## Tests

`DiskRemovalScenarioTest.deadServerIsRetiredAfterTheAdditionOfItsSuccessor`
