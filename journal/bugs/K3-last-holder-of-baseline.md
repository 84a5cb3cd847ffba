# K3: the last holder of a baseline could be wiped

## Symptom

Found in the project's own records. The count of under-replicated bytes ignored baselines.

## Cause

A custodian stops auditing what its baseline covers. While a server is absent, a wiped one can make no stable checkpoint.

## Fix

The [coverage survey](operator-1-replacement-loses-history.md) needs another server that can offer the baseline. One that cannot writes a checkpoint,
and stores a copy of the baseline if that is not stable within 3 s. A server also confirms a range by its baseline only if it can offer one.

## Cost

A neighbour's restart can cause a checkpoint. A baseline above 64 MiB or an eighth of the budget is not copied, so the next disk then waits for the
absent server.

## Tests

`StateCopyScenarioTest.onlyBaselineIsCopiedBeforeTheNextDiskAndTheCopyOutlastsReadErrors`
