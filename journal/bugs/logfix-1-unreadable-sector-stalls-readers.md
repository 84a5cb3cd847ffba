# logfix-1: an unreadable sector stalled every reader of the history

## Symptom

Found by an independent tester of the fixes to the log and the client limits, a model. One sector of a stable batch that the peers had
trimmed gave EIO for good. `subscribe --from earliest` got 8 of 1,600 messages, no error, and exited 0 at its idle timeout.

## Cause

The fix of storage-1 no longer gives up a batch after I/O errors. A reader of that batch got `unavailable`, which the client answers by
reconnecting, without end.

## Fix

`DamageRepair.isUnobtainable` says that a whole search has found no other copy of a stable batch. A subscription that reaches it ends with
`internal_error` and its name. The code is not `cursor_trimmed`, which would discard an MQTT session for a fault that may pass.

## Cost

Readers cannot pass the batch until it is readable, trimmed, or overwritten by an operator.

## Tests

`ClientMemoryTest.batchThatNoServerHasEndsTheSubscriptionWithItsCause` and `ReadErrorScenarioTest.ioErrorsNeverTrimHistory`.
