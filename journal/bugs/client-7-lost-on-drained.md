# client-7: onDrained was lost after a cursor wait

## Symptom

Found by an independent tester of the client, a model. It covered 0 of 12 messages.

## Cause

A timer's task on the listener's executor was taken for a further event.

## Fix

The subscription counts its queued events.

## Cost

None.

## Tests

`SubscribingTest.onDrainedFollowsTheLastMessageWhileTheTimerOfAWaitIsQueued`, and the reproduction on real processes.
