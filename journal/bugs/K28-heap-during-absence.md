# K28: the heap grows with each restart while a server is absent (open)

## Symptom

Found during development. In the simulator, 8 minutes with a restart each second took the heap from 0.3 to 1.0 MB, at 392 streams.

## Cause

Nothing becomes stable, so no stream leaves memory. [The options](../long-absence.md) are recorded.

## State

No further fix has been tried. Only paging all five holders of a stream's state makes the heap flat, and that needs a new index on disk.

## Tests

`LongAbsenceScenarioTest.heapStaysFlatThroughManyRestarts`, an expected failure.
