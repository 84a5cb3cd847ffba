# diskfix-3: the last holder was retired after its partner was restored from a backup

## Symptom

Found by an independent tester of the fixes for disks, a model. 1 of 21 messages remained.

## Cause

An old directory looked like a restart.

## Fix

The first fix recorded the change time of the lock file, which no copy preserves. A rename and a snapshot do, so the rule of
[rosterfix-3](rosterfix-3-directory-moved-back.md) replaced it.

## Tests

`DiskRemovalScenarioTest.lastHolderIsNotRetiredAfterItsPartnerReturnsWithAnOldDirectory`
