# client-10: overlapping filters counted twice against a limit

## Symptom

Found by an independent tester of the client, a model. 2.5 MiB ended a subscription with a limit of 4 MiB.

## Cause

The index has the bytes of each filter, and they were added.

## Fix

That of [client-2](client-2-limit-counted-too-much.md).

## Cost

None beyond that.

## Tests

`SpillScenarioTest.limitCountsOnlyUnacknowledgedMessagesAndEachOnce`. The reproduction on real processes gets 1,250 of 1,250.
