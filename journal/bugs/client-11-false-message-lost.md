# client-11: a pause turned a cursor wait into MESSAGE_LOST

## Symptom

Found by an independent tester of the client, a model. A server that was paused for 12 s reported a stored message as lost.

## Cause

`CursorWait` judged by a timer, and by a view and a stream table from before the pause.

## Fix

After the 10 s it starts a query round. The loss needs an answer from the whole roster, and all that the answers name delivered here.

## Cost

One round more before the error.

## Tests

`HistoryScenarioTest.pauseDoesNotTurnACursorWaitIntoALoss`. The reproduction on real processes has no false report.
