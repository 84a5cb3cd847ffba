# auditfix-5: two servers each waited for the other's new disk

## Symptom

Found by an independent tester of the fixes for disks, a model. Each had a flipped bit in a file of the retained state.

## Cause

The pass only named a damaged file.

## Fix

The server writes the state again from memory.

## Cost

Damaged spill files, baselines, marks and archived streams are still only named.

## Tests

`DiskRemovalScenarioTest.auditRewritesAnUnreadableFileOfTheRetainedState`
