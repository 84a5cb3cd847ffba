# logfix-3: a reconnection at a full log ended a group membership

## Symptom

Found by an independent tester of the fixes to the log and the client limits, a model. A member's server restarted with a full log. The app
got an empty list, and was in nobody's list after space was back.

## Cause

The fix of ordering-2 refused joins at a full log. The server cannot tell the client's automatic rejoin from a first join, and a refusal is
final.

## Fix

A full log delays the record of a join, and refuses nothing.

## Tests

`GroupLimitScenarioTest.joinAtFullLogIsPublishedOnceThereIsSpace`.
