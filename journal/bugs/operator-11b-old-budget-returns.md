# operator-11b: an old budget returned after a disk replacement

## Symptom

Found by an independent tester of the operator's tools, a model. After `set-budget --all 64MiB` and a change of the file to 1 GiB, a wiped server was
back at 64 MiB.

## Cause

Only the lost disk knew that the file's change was the later one.

## Fix

Each server publishes for which configured budget the latest entry is in force. A server that started empty applies the entry after its catch-up, and
only if its file still has that budget. A new server goes by the statements of the others.

## Cost

One record from each server for each change. See also [rosterfix-1](rosterfix-1-raised-budget-in-catch-up.md).

## Tests

`BudgetChangeScenarioTest.wipedServerAppliesAReplicatedBudgetOnlyWithTheSameFile`
