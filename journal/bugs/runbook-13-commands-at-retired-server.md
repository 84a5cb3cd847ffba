# runbook-13: a retired server confirmed deletions and limits

## Symptom

Found by an independent tester of the operator's tools, a model. The commands exited with 0 and changed nothing at the members.

## Cause

A retired server publishes no records.

## Fix

It refuses both.

## Cost

None.

## Tests

`DurableFailureScenarioTest.holdersThatLeaveTogetherHandTheirCopiesOver`, and the reproduction on real processes.
