# diskfix-6: a replacement under load waited for ever

## Symptom

Found by an independent tester of the fixes for disks, a model. 97% of the sends were stored on the successor, which was not yet in the roster, and
the audit counted each as under-replicated.

## Cause

The sequencer preferred a custodian of its own site to a member.

## Fix

Members come first, unless they have no space.

## Cost

Until the addition, such a site waits for a remote custodian, as before the successor's start.

## Tests

`DiskRemovalScenarioTest.onlyServerOfASiteIsReplacedUnderLoad`
