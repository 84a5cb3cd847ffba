# connector-14: the copy that a client had left ended a healthy subscription

## Symptom

Found by an independent tester of the clients and connectors, a model. The app got `LIMIT_EXCEEDED` at its return, with 1 MiB of 8 unacknowledged.

## Cause

The copy was judged by a cursor that was a second old.

## Fix

Each acknowledgement [reaches the other copies](K18-repeats-after-move.md), and a copy without a client asks them before it ends. One that has ended resumes when it learns a
later cursor, and sends clients to a copy that has not ended.

## Cost

None.

## Tests

`DurableFailureScenarioTest.copyThatItsAppHasLeftStaysWithinItsLimit` and `copyThatExceedsItsLimitAtAnOldCursorResumes`, and the reproduction on real processes.
