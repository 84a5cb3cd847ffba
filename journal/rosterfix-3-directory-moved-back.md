# rosterfix-3: an old directory that is moved back looks like a restart (open)

## Symptom

Found by an independent tester of the fixes for rosters and budgets, a model. The last holder of 20 messages was retired without `--force`, after its
partner's old directory had been put back with `mv`.

## Cause

The stamp of [diskfix-3](diskfix-3-retirement-after-restore.md) is the lock file's change time, which a rename of the directory keeps. A directory of
0.2.0 has no stamp at all.

## Fix

None yet, and none was tried. A stamp beside the directory would show a rename, but not the rollback of a whole file system. The runbook says to copy
an old directory back.

## Tests

`DiskRemovalScenarioTest.lastHolderIsNotRetiredAfterItsPartnerReturnsWithAnOldDirectory` is expected to fail.
