# rosterfix-1: a wiped server could not catch up within the budget of its file

## Symptom

Found by an independent tester of the fixes for rosters and budgets, a model. After `set-budget --all 2GiB` with 64 MiB in the file, a new disk
stopped at 609 of 900 retained values. It was a regression of the fix for operator-11b.

## Cause

A server that started empty applied no replicated budget until it had caught up.

## Fix

It applies a raise at once, without recording it, and decides for good after the catch-up.

## Cost

None.

## Tests

`BudgetChangeScenarioTest.wipedServerCatchesUpWithARaisedBudget`
