# client-8: a full server that restarted locked out its subscriber

## Symptom

Found by an independent tester of the client, a model. The app got 0 of 45,000 messages.

## Cause

An attachment needed a ready server, and the server could not catch up until the app had acknowledged.

## Fix

A full server accepts the attachment and the deletion of a copy once a neighbour has answered that it is not deleted. Generations keep a stale copy from harming a successor.

## Cost

None.

## Tests

`DurableFailureScenarioTest.fullServerThatRestartsLetsItsAppAcknowledge`. The reproduction on real processes gets 45,000 of 45,000.
`DurableBacklogTest.fullServerThatRestartsServesTheWholeBacklog` repeats it, and fails with four servers when the neighbour's answer is ignored.
