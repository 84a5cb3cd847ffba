# causalfix-2: A wiped server gave the frontier for its previous disk

**Found by** an independent tester of the failover fixes, a model.

**How it showed.** A server crashed before it answered, and returned with an empty disk. Its empty frontier counted as the answer, and another site then delivered the release before the hold.

**Cause.** The client knew a server by its name, and took any answer of it as complete.

**Fix.** A run remembers the connection of its `publish`, and follows that connection's last frontier. The answer in a later connection counts only if the server is ready.

**Cost.** None.

**Test.** `UnansweredFailoverScenarioTest.firstServerWithAnEmptyDiskGivesNoFrontierForItsPreviousOne`.
