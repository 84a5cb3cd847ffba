# durablefix-2: a full server forgot a removal at its restart

## Symptom

Found by an independent tester of the fixes for durable subscriptions and users, a model. After a restart during a cut, a removed user and an old
password logged in again.

## Cause

Entries that a full server fetched from its neighbours were only in memory.

## Fix

Each one that is new is also written to the journal.

## Cost

One new journal record for each such entry. The first version wrote it regardless of space, and 80 KB of entries took a simulated log of 4 MiB over
its budget. An entry that does not fit now stays in memory only, so a restart in a cut can still forget it.

## Tests

`BudgetChangeScenarioTest.entryFromANeighbourOutlastsARestart`
