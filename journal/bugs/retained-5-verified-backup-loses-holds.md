# retained-5: a verified backup restored wrong holds

## Symptom

Found by an independent tester of the retained state, a model. With one flipped bit, the restore lacked 40 of 100 holds and had 40 released ones.

## Cause

[operator-3](operator-3-verify-ignores-files.md) passed the backup, and [K6](K6-remainder-served-as-state.md) served the rest. Those files have the
fixes.

## Tests

`MaintenanceTest.verificationReadsTheRetainedAndSpillFilesAndRejectsANestedBackup` and
`StateCopyScenarioTest.remainderOfTheRetainedStateIsServedOnlyAfterADeclaration`. In the reproduction, `log verify` reports the damage.
