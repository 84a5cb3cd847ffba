# simulation-custody-1: a full log that restarted took more than its reserve

**Found by** the simulator, in one of about 300 seeds with `--full-logs`.

**How it showed.** A restarted server had 8 segments pinned beyond its limit. No backlog fitted for 18 s, and it missed the 30 s in which the cluster must converge.

**Cause.** A start counts the segments in the background. Until then they were not pinned, so the server took sends and custody for space that it did not have.

**Fix.** A segment that is not counted yet reduces the space that can be pinned. It causes no refusal.

**Cost.** On a nearly full log, sends wait after a start until enough segments are counted.

**Test.** `RefusalScenarioTest.fullLogTakesNoSendsWhileItCountsItsSegmentsAfterARestart`.
