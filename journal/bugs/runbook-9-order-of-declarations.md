# runbook-9: a declaration delivered a release before its hold

## Symptom

Found by an independent tester of the operator's tools, a model. Both messages survived the destruction of a site, and waited for different lost
streams. Declaring the newer stream first delivered the release first.

## Cause

Only that stream's opening frontier, which no server had, named the hold.

## Fix

The command refuses a stream with an unknown opening frontier while other held messages may precede its successors, and names what to declare first.
Streams whose opening is known come first. The others follow in the order in which their oldest successors were stored, since an opening frontier
names only older messages. A message that is delivered here precedes the next declaration at every server.

Putting the held messages into the record as a substitute opening was rejected: one of them may itself follow the lost stream, which would deadlock.

## Cost

Between two unknown openings, only the sequencers' clocks give the order.

## Tests

`LostRangeScenarioTest.declarationWaitsForHeldMessagesThatTheLostStreamMayFollow`. The reproduction, changed to follow the refusal's advice, gets the
hold and then the release.
