# time-2: excess load broke P6 where servers and subscribers were both saturated

## Symptom

Found by a developer, a model. `AdmissionScenarioTest.excessLoadIsLimitedToWhatMostSubscribersTake` failed at 1 of 4 seeds.

## Cause

Admission held the higher of the servers' lag and the subscribers' lag at its target. A message waits for both.

## Fix

The signal for excess load is their sum. Its cost in throughput was not measured.

## Test

That test, which passes at seeds 1 to 5. Seed 1 fails without the fix.
