# auditfix-2: a full log repaired nothing, so a retirement waited for ever

## Symptom

Found by an independent tester of the fixes for disks, a model. With one dead server and full logs, one flipped bit blocked the retirement that frees the space. It was a regression of the fix for K1.

## Cause

A repair below the history floor needed space below the limit.

## Fix

The repair of a batch in custody may use the reserve for custody.

That sufficed for only a few batches. The damaged copy stayed pinned beside the new one, and even its compaction left a file with space for it. Now a repair in a full log
compacts the damaged segment, and the new file has no such space. Beyond the reserve, one segment at a time is repaired.

## Cost

A copy of each such segment. In a full log, 20 damaged batches took about 20 s in the simulator.

## Tests

`DiskRemovalScenarioTest.fullLogRepairsItsCustodyBeforeTheAbsentServerIsRetired`, with 1 and 20 damaged batches
