# environment-5: after a restart with a slow clock, an identifier has two connections

**Found by** an independent tester of clocks and hosts, a model.

**How it showed.** The older connection stayed open, and its will was published for a connected client.

**Cause.** The highest epoch was not in checkpoints, and a clean session has no table entry. So the new claim had the lower epoch.

**Fix.** Checkpoints and baselines have the highest epoch.

**Cost.** A server that adopts a baseline ends its persistent connections, since it skips claims.

**Test.** `SessionClockScenarioTest.serverThatRestartsWithASlowClockRevokesAnOlderConnection`. The reproduction on real processes passes.
