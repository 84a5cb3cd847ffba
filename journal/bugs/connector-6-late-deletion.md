# connector-6: a deletion in a paused server's socket removed the successor

## Symptom

Found by an independent tester of the clients and connectors, a model. The recreated subscription got 0 of 100 messages.

## Cause

`DeleteDurable` had only the name.

## Fix

The client first asks for the identity, and then deletes that. A server that knows it to be deleted does nothing.
Repeating the request after a failover was tried and undone: a refusal with `UNAVAILABLE` then became a wait with no reason.

## Cost

One more round trip. A client of 0.2.0 still sends only the name.

## Tests

`DurableDeletionScenarioTest.lateDeletionSparesTheSuccessor`.
