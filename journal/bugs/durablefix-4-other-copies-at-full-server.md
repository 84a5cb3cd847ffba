# durablefix-4: a full server that restarted refused its other subscriptions

## Symptom

Found by an independent tester of the fixes to durable subscriptions, a model. Only the subscription that had filled the log could attach, and the deletion of another hung for 30 s.

## Cause

The fix of [client-8](client-8-full-server-locks-out.md) asked the neighbours only about the copies that limit trimming. The client repeated a refused deletion.

## Fix

A full server that is not ready asks about all its copies, 64 at a time. A refused deletion fails at once, with the reason.

## Cost

None.

## Tests

`DurableFailureScenarioTest.fullServerThatRestartsLetsItsAppAcknowledge`.
