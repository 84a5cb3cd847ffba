# operator-11a: `set-budget` used the old size of the file system

## Symptom

Found by an independent tester of the operator's tools, a model. After the file system grew from 200 to 800 MiB, a budget of 400 MiB was refused, and
a restart dropped the operator's budget.

## Cause

The size was read once. The computed default was recorded as the file's value, so its change looked like an edit.

## Fix

The command reads the size each time, and the journal records that the file has no budget. Records of earlier releases still match the default.

## Cost

None.

## Tests

`BudgetChangeScenarioTest.operatorsBudgetOutlastsTheGrowthOfTheFileSystem`
