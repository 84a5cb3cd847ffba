# retained-7: a state read lacks an acknowledged hold

**Found by** an independent tester of retained state, a model.

**How it showed.** 38 of 60 reads lacked the hold when the writer's site was behind a relay with a round trip of 500 ms.

**Cause.** `ComponentBarrier` waited a fixed time for progress reports, computed from this server's own round trips. CONNACK, wills and `getLastSequence` used it too.

**Fix.** Its target comes from a round of queries that are sent after the request, through leaders where no link exists.

**Cost.** New peer frames: a round is two for each server of the site and each other site. The median CONNECT fell from 262 to 100 ms on two sites 30 ms apart. A member that has just failed delays the barrier until it leaves the view. With 320 simulated servers that all asked five times a second, the median was 240 ms, at 96 frames a request.

**Test.** `ComponentBarrierScenarioTest.barrierWaitsForMessageThatNoReportHasAnnounced`; all four cases fail without the fix. The reproduction on real processes has 0 of 60.
