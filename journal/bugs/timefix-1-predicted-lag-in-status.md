# timefix-1: the status warned of a lag that no message had

## Symptom

Found by an independent tester of the fixes for delays, a model. A burst of cheap messages after slow ones gave `slow_subscription`,
although none waited over 400 ms.

## Cause

The fix of liveness-5 sent its prediction in the frame of a measured wait, which the status adds to the lag.

## Fix

A prediction has its own frame, `PredictedLag`, which only paces merges.

## Tests

`SubscriberTest.statusShowsAMeasuredLagAndNoPredictedOne` and `LagEstimatorTest`.
