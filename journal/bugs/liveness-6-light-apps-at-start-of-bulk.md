# liveness-6: light apps were refused when a bulk publisher started

## Symptom

Found by an independent tester of liveness, a model. It showed in 3 of 19 starts.

## Cause

A producer was light only in relation to the view's reported rates, which trail by over a second. Until then light apps queued behind the
bulk publisher's window, and stayed in that queue.

## Fix

The heaviest producer of the current interval at this server counts too, and waiting producers are classified again every 120 ms. In the
test, the longest wait fell from 1,223 ms to 4 ms.

## Tests

`DelayBoundScenarioTest.startOfBulkPublisherDelaysNoLightApp`.

The reproduction passed once. With no idle cores it failed in the first of its eight rounds.
