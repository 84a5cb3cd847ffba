# liveness-2: a restart during a merge stopped messages between connected sites

## Symptom

Found by an independent tester of liveness, a model. The messages between two sites that stayed connected waited for 25 s, until the merge
ended.

## Cause

A server that was not ready was not paced. It joined the view with all the backlog delivered, the cut made its site deliver that too, and
the site's next message depended on data that the other site lacked.

## Fix

A server outside its leader's view stays behind the grant that the leader reports. A starting server delivers no backlog until it has that
report, for 1.5 s at most.

## Cost

A start can take up to 1.5 s longer. A server that starts with no running peer in its site is still not paced.

## Tests

`DelayBoundScenarioTest.restartDuringMergeDelaysNothingBetweenConnectedSites`.
