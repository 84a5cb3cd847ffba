# liveness-2: a restart during a merge stops messages between connected sites (open)

## Symptom

Found by an independent tester of liveness, a model. The messages between two sites that stayed connected wait for 25 to 30 s, until the
merge ends.

## State

Reproduced in the simulator. No fix has been tried.

## Tests

`DelayBoundScenarioTest.restartDuringMergeDelaysNothingBetweenConnectedSites`, an expected failure.
