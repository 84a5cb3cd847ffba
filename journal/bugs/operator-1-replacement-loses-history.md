# operator-1: replacing every server lost the history

## Symptom

Found by an independent tester of the operator's tools, a model. Three `roster replace` commands exited with 0 while the new servers were catching up.
The best one then had 7,592 of 10,300 messages and no retained value.

## Cause

A drain hands over only unstable custody. Stability was computed over the old roster, so it said nothing of the new servers, and nothing covered
baselines or the retained state.

## Fix

After its drain is durable, a leaving server asks the others whether they have delivered as much, can offer its baselines, and have the retained state
on disk (`CoverageSurvey`). The retirement waits for two such servers. One that is leaving never counts, so two cannot count each other. A server that
the same command adds does count, or a cluster of two could replace nothing. The status uses the same survey, with one server.

A survey of each new baseline was rejected: under load some server always has the newest one, so the go-ahead would never come. Custodians keep a
batch until they can offer a baseline, so a survey is needed only after a neighbour's start, a roster change, or a baseline that passes unconfirmed
custody.

## Cost

A retirement lasts as long as the catch-up of the second remaining server. Two peer frames are new.

## Tests

`DiskRemovalScenarioTest.retirementWaitsUntilTwoRemainingServersHaveTheHistory` and `everyServerIsReplacedInTurnAndEachDiskIsDiscardedAtOnce`. The
reproduction on real processes keeps 10,300 messages and 100 values. `RetentionOracle` no longer expects an added server to have synced
what all others had synced before it existed.
