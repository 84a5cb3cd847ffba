# environment-3: a sequencer that could not dial its peers stopped delivery at a healthy server

## Symptom

Found by an independent tester of the environment, a model. A server that could not resolve a peer's name accepted that peer's control
connection, and never sent it a batch. The peer stopped delivering.

## Cause

A parent opens the data connection. When that failed, the child repeated its request at the same parent, which counted as healthy because it
answered pings.

## Fix

A parent that loses two sessions in a row without a batch counts as failing (`FetchRequest.isParentFailing`), and the child moves to
another.

## Tests

`DelayBoundScenarioTest.childLeavesParentThatCannotOpenDataConnections`.
