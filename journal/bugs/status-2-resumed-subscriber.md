# status-2: a late subscriber was shown as a replay

## Symptom

Found by an independent tester of the status page, a model. A subscriber that was continued after a stop was a "replay" 86 s behind, under a
green banner.

## Cause

It had reconnected, and each new subscription counted as a replay until it was level.

## Fix

Only a subscription from the oldest message is a replay.

## Cost

An app that catches up from a cursor or a durable name raises `slow_subscription` until it is level.

## Tests

`SubscriptionLagTest.subscriberThatResumesFarBehindIsLateAndNotReplaying`.
