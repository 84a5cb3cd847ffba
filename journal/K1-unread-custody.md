# K1: an unnoticed flipped bit and a wipe lose a message (partly open)

## Symptom

Found in the project's own records. A simulated seed lost a batch whose one custodian had a flipped bit when the other was wiped.

## Cause

Confirmations come from the index.

## Fix

A custodian reads all its custody whenever a neighbour starts with an empty disk, and is not audited until that is done and any damage is repaired. It
also does so each time that its log grows by a quarter of the budget while the baseline stalls. The first version went on reading in a full log, and
so delayed the compactions of a merge.

No complete fix exists, since a bit can flip after any read. The runbook therefore keeps the old directory until the new one is audited.

## Cost

Up to 50 MiB a second of reads while a server is absent. The go-ahead waits for one pass.

## Tests

`CustodyScenarioTest.damagedCustodyIsRepairedBeforeTheNextDiskIsReplaced`. `bitThatFlipsJustBeforeAWipeLosesNothing` is expected to fail.
