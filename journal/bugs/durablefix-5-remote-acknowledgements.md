# durablefix-5: acknowledgements from other servers overfilled a full log

## Symptom

Found by an independent tester of the fixes to durable subscriptions, a model. Logs that an abandoned subscription had filled grew to 79 MiB of 64, and then filled a small file system.

## Cause

The fix of [K18](K18-repeats-after-move.md) journalled each acknowledgement at the other copies. Those go on while a full log cannot trim.

## Fix

A full server keeps the cursor in memory, and answers that it has not stored it.

## Cost

While the only other copy's log is full, an acknowledgement is on one disk until its record is published.

## Tests

`DurableFailureScenarioTest.acknowledgementsAtAnotherServerAddNothingToAFullLog`.
