# auditfix-5: two servers each waited for the other's new disk

## Symptom

Found by an independent tester of the fixes for disks, a model. Each had a flipped bit in a file of the retained state.

## Cause

The pass only named a damaged file.

## Fix

The server writes the state again from memory.

Damaged spill files, baselines, marks and archived streams cannot be rewritten, so two such servers still waited for each other. `log audit` now looks for a server
without damage that has all that this disk has, and for a complete copy of each of its durable subscriptions at one. If it finds them, the other damage does not stop it.

## Cost

If only damaged servers have something, as in a pair, each disk is still needed, and the audit says for what. A retirement waits until the damaged disks are replaced.

## Tests

`DiskRemovalScenarioTest.auditRewritesAnUnreadableFileOfTheRetainedState` and `serversWithDamagedFilesWaitForEachOtherOnlyIfNoOtherIsIntact`
