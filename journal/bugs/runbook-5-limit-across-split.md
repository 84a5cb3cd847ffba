# runbook-5: set-limit missed a copy across a split

## Symptom

Found by an independent tester of the operator's tools, a model. That copy kept the old limit, and ended.

## Cause

The record named the ids of the known copies.

## Fix

That of [runbook-4](runbook-4-limit-after-wipe.md).

## Cost

None beyond that.

## Tests

`DurableFailureScenarioTest.limitReachesACopyAcrossASplitAndOutlastsAWipe`. The reproduction on real processes gets 200 of 200.
