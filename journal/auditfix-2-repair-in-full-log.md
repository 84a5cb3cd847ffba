# auditfix-2: a full log repaired nothing, so a retirement waited for ever

## Symptom

Found by an independent tester of the fixes for disks, a model. With one dead server and full logs, one flipped bit blocked the retirement that frees the space. It was a regression of the fix for K1.

## Cause

A repair below the history floor needed space below the limit.

## Fix

The repair of a batch in custody may use the reserve for custody.

## Cost

If that reserve is used up too, the command still waits for `log set-budget` or `--force`.

## Tests

`DiskRemovalScenarioTest.fullLogRepairsItsCustodyBeforeTheAbsentServerIsRetired`
