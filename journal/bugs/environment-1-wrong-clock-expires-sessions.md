# environment-1: one wrong wall clock discards sessions

**Found by** an independent tester of clocks and hosts, a model.

**How it showed.** With one clock wrong by 2 h, a session with an expiry of 1 h was gone after 2 s.

**Cause.** Each server compared the writer's wall time with its own, and deleted the session for good.

**Fix.** A server counts monotonic time from its own delivery of the state, and checkpoints keep that age. The owner ends the session with its quorum. The others try in turn a minute apart, or an owner that is down or retired would leave its sessions in every table.

**Cost.** Downtime does not count, nor does the time since the last checkpoint before a crash, and sessions of 0.2.0 start their interval again. So sessions can expire late. An expiry is one record.

**Test.** `SessionClockScenarioTest.wrongWallClockEndsNoSession`, `expiredSessionLeavesEveryTable` and `checkpointKeepsTheTimeWithoutAConnection`. The reproduction on real processes passes.
