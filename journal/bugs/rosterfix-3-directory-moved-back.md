# rosterfix-3: an old directory that is moved back looks like a restart

## Symptom

Found by an independent tester of the fixes for rosters and budgets, a model. The last holder of 20 messages was retired without `--force`, after its
partner's old directory had been put back with `mv`.

## Cause

The stamp of [diskfix-3](diskfix-3-retirement-after-restore.md) was the lock file's change time, which a rename of the directory keeps. A directory of
0.2.0 has no stamp at all.

## Fix

A server counts as a holder only if its running process has been in a view of the whole roster. The stamp and its journal record are deleted.

No evidence can tell the two apart. Take a snapshot of A, stop C, let A and B acknowledge a message, stop B, and roll A back. A and C are then exactly as
after a power loss at the time of the snapshot. So records that peers keep of each other's journals were rejected: they miss every snapshot that is taken
during a split, which is when a partner can have the last copy.

## Cost

After any other server's restart, the retirement of a dead one needs `--force`. The check comes last, and its refusal says that the others have passed.

## Tests

`DiskRemovalScenarioTest.lastHolderIsNotRetiredAfterItsPartnerReturnsWithAnOldDirectory` failed before. The test that expected a retirement after a plain
restart contradicted it, and is now `unreachableServerIsRetiredOnlyIfItsPartnerHasMetItSinceARestart`.
