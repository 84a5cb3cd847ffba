# auditfix-4: `log audit` permitted the wipe of the only intact history

## Symptom

Found by an independent tester of the fixes for disks, a model. In a cluster of two, a stable hold was damaged at the remaining server, and a later subscriber got only the release.

## Cause

The pass read only custody and pinned messages.

## Fix

A server that reaches only one other member reads its whole history. With more, two copies remain.

## Cost

In a pair, the go-ahead before and after a replacement waits for a read of the log, at 50 MiB a second.

## Tests

`DiskRemovalScenarioTest.auditInAPairRepairsTheHistory`
