# auditfix-3: a refusal advised `--force` before any copy was read

## Symptom

Found by an independent tester of the fixes for disks, a model. The operator followed it, and a subscriber got 0 of 100 messages from a damaged spill file.

## Cause

The check for restarts and the end of a dry run preceded the read of the remaining copies.

## Fix

For an unreachable server, the read comes first.

## Cost

That refusal and that dry run wait for one pass.

## Tests

`DiskRemovalScenarioTest.copiesAreReadBeforeADryRunEndsOrForceIsAdvised`
