# durablefix-2: a full server forgot a removal at its restart

## Symptom

Found by an independent tester of the fixes for durable subscriptions and users, a model. After a restart during a cut, a removed user and an old
password logged in again.

## Cause

Entries that a full server fetched from its neighbours were only in memory.

## Fix

Each one that is new is also written to the journal.

## Cost

One new journal record for each such entry.

## Tests

`BudgetChangeScenarioTest.entryFromANeighbourOutlastsARestart`
