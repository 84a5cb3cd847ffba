# diskfix-3: the last holder was retired after its partner was restored from a backup

## Symptom

Found by an independent tester of the fixes for disks, a model. 1 of 21 messages remained.

## Cause

An old directory looked like a restart.

## Fix

The journal records the change time of the lock file, which no copy preserves. A directory with another time counts as replaced until it has been in a
whole view. Treating every restart so was rejected: after a power loss that one server does not survive, its retirement would need `--force`.

## Cost

One journal record. The rollback of a file system snapshot is not noticed, and a change of the files' owner counts as a replacement.

## Tests

`DiskRemovalScenarioTest.unreachableServerIsRetiredAfterARestartOfItsPartnerButNotAfterARestore`
