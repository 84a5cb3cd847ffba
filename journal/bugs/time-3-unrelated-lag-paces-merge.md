# time-3: lag that a merge did not cause slowed it to its minimum rate

## Symptom

Found by a developer, a model, in a trace of the grants of `bin/audit-local` ([K32](K32-delays-under-load.md)). The last 340 messages of a merge
took 15 s. Again and again one member granted nothing, for a subscription that had just been opened and was 0.4 to 2.4 s behind.

## Cause

Every subscription under 2 s behind counted as live, and all of its lag was charged to the merge. One that resumed at an old cursor therefore shrank
the window, for up to 10 s. By reading, so did a subscription with views while it waited for a flush round, which matters most when links flap (K33).

## Fix

A subscription paces merges once it has reached the head, or its client has reported lag. Its lag counts from the end of the last flush round for which it waited.

## Failed attempt

Counting only those that have reached the head. A slow filtered subscriber leaves the live reader and gets a new subscription, so the merge of
[liveness-4](liveness-4-held-backlog-without-deadline.md) overran it in 16 s.

## Cost

An MQTT subscriber reports no lag. It is not protected from the backlog if it connects during a merge and is too slow to reach the head, or once its queue has been full.

## Tests

`GrantScenarioTest.subscriberThatResumesBehindTheHeadDoesNotPaceTheMerge`, whose merge takes 25 s without the fix.
`SubscriptionsTest`: `waitForFlushRoundIsNotSubscriberLag` and `subscriptionBehindTheHeadCountsOnceItsClientReportsLag`.
