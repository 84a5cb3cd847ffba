# liveness-4: one slow subscriber paced a backlog of held messages past 10 minutes

## Symptom

Found by an independent tester of liveness, a model. A merge of held messages ran at the pace of one slow subscriber, with no deadline.

## Cause

`StreamGrant.computeRequiredRate` gave 0 for side streams, so their backlog never counted towards the rate that P7 needs.

## Fix

Side streams count like the others.

## Tests

`BacklogDemandTest`.
