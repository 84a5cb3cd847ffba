# runbook-3: acknowledgements at a retired server reached nobody

## Symptom

Found by an independent tester of the operator's tools, a model. The successor's copy exceeded its limit, although the app had acknowledged everything.

## Cause

A retired server publishes no records.

## Fix

The [direct exchange](K18-repeats-after-move.md) of cursors needs none. A retired server also creates no subscription.

## Cost

None.

## Tests

`SpillScenarioTest.retiredServerKeepsItsCursorWhenASuccessorTakesOver`. The reproduction on real processes gets 502 of 502.
