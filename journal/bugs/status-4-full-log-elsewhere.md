# status-4: another site's page had no sign of a site that refused all sends

## Symptom

Found by an independent tester of the status page, a model. That page said "not filling".

## Cause

The status described only this log, and the emptiest neighbour.

## Fix

`neighbors[].hasSpace`, and the warning `neighbor_full`.

## Tests

`FillForecastScenarioTest.neighborShowsThatALogIsFull`.
