# liveness-3: a leader's failure during a merge stops messages between connected sites (open)

## Symptom

Found by an independent tester of liveness, a model. As in liveness-2, after the failure of a site's leader.

## State

Reproduced in the simulator. No fix has been tried. The site's grant vanishes with its leader, so the other sites deliver backlog that it
lacks, and their new messages depend on that. Keeping the last grant for the time of an election would cover it, and could starve a merge
over flapping links.

## Tests

`DelayBoundScenarioTest.leaderFailureDuringMergeDelaysNothingBetweenConnectedSites`, an expected failure.
