# status-6: names were cut off on a narrow screen

## Symptom

Found by an independent tester of the status page, a model. At 390 px, apps and "Pinned by" could not be told apart.

## Cause

The cells had one line with an ellipsis.

## Fix

They wrap on narrow screens.

## Tests

`StatusPageTest`.
