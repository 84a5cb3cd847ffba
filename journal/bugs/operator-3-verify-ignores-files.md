# operator-3: `log verify` ignored the retained, spill and baseline files

## Symptom

Found by an independent tester of the operator's tools, a model. A backup with a damaged or missing `.retained` file had "no damage", and restored 0
of 500 values.

## Cause

The command read only the files of the manifest. The journal lists the others.

## Fix

It follows the newest checkpoint and the records after it, and checks every block of the files that they name, and of each baseline copy.

It also refuses the directory of a running server, whose freed files it reported as damage.

## Cost

None.

## Tests

`MaintenanceTest.verificationReadsTheRetainedAndSpillFilesAndRejectsANestedBackup`
