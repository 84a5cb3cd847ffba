# runbook-4: a disk replacement restored an old limit

## Symptom

Found by an independent tester of the operator's tools, a model. The limit that had been removed then ended the subscription.

## Cause

The wiped server restored its copy from the first record that it replayed, and published that over the later ones.

## Fix

A limit is a versioned value of the subscription, in a `DurableLimit` record, and applies to every copy.

## Cost

New control and journal records. The wall clock orders two changes across a split.

## Tests

`DurableFailureScenarioTest.limitReachesACopyAcrossASplitAndOutlastsAWipe`. The reproduction on real processes gets 600 of 600.
