# liveness-3: a leader's failure during a merge stopped messages between connected sites

## Symptom

Found by an independent tester of liveness, a model. As in liveness-2, for 30 s after the failure of a site's leader.

## Cause

A site's grant counted only while its group was connected and in sync. During the election the other sites delivered all the backlog that
they held.

## Failed attempt

Freezing the grants for 3 s. The slow site itself had no waiting batches, so it was not frozen, ran ahead, and the sites were never in sync
again.

## Fix

`GrantHold`: when a granting group disappears, the streams whose backlog has waited over 1 s keep their grant for 1 s. For 2 s more, the
grants of all connected groups count, in sync or not.

## Cost

A merge pauses for 1 s, at most once in 6 s.

## Tests

`DelayBoundScenarioTest.leaderFailureDuringMergeDelaysNothingBetweenConnectedSites`.
