# runbook-10: the upgrade from 0.1.0 revived a deleted subscription

## Symptom

Found by an independent tester of the operator's tools, a model. It filled the logs.

## Cause

0.1.0 dropped a retired server's copies with no record, and a later release that replayed the log took them over.

## Fix

A copy whose last record is from 0.1.0 leaves the list when its server is retired. A server gives such a copy its second one only after it has caught up.

## Cost

A subscription that 0.2.0 has revived already must be deleted again.

## Tests

`DurableFailureScenarioTest.copyOfRelease010EndsWithItsServer`.
