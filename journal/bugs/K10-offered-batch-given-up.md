# K10: a repair gave up a batch that a peer offered

## Symptom

Suspected in the review of the fault tests, and reproduced in the simulator: with a full file system, the history floor passed a damaged
batch 10 s after a peer had offered it.

## Cause

`RangeFetcher.isObtainable` was false once a copy had been declined for lack of space.

## Fix

An offer counts whether or not the copy fits now.

## Cost

The range stays in `log.damaged` until there is space.

## Tests

`ReadErrorScenarioTest.offeredBatchWaitsForSpace` fails without the fix. It was not run on real processes.
