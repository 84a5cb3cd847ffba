# retained-1: two disk replacements lost the retained state

## Symptom

Found by an independent tester of the retained state, a model. After one short link failure, 0 of 5,000 holds remained.

## Cause

That of [operator-2](operator-2-go-ahead-without-retained-state.md), which also has the fix and its cost.

## Tests

`DiskRemovalScenarioTest.nextDiskWaitsForTheRetainedStateOfThePreviousOne`. The reproduction keeps 5,000 of 5,000 holds.
