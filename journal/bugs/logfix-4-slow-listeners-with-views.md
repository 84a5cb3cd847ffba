# logfix-4: slow subscribers with views were ended

## Symptom

Found by an independent tester of the fixes to the log and the client limits, a model. 120 apps with views read a history of 1 MB messages
at 2 s a message. A third of them ended with `limit_exceeded`.

## Cause

The fix of access-1 ended a subscription with views that had stalled for 1 s while the memory for history was full, because its cursor does
not say which views it has shown.

## Fix

Such a subscription keeps its reader and its events. `EventReader.unload` frees only the batches, and reads them again when the client has
credit.

## Cost

Those batches are read twice.

## Tests

`ClientMemoryTest.stalledSubscriptionsWithViewsFreeTheirBatchesAndContinue`.
