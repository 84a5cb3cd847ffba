# status-5: a restarted server gave its own start as the time of a cut

## Symptom

Found by an independent tester of the status page, a model. The page said "none since" with the time of the restart.

## Cause

The status did not say that `unreachableSeconds` was a lower bound.

## Fix

`sites[].unreachableSinceStart`. The page and the command say "at least".

## Tests

`StatusScenarioTest.siteIsDirectOrRelayedOrUnreachableSinceTheCut`.
