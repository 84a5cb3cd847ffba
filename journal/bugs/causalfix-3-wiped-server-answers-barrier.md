# causalfix-3: A wiped server answered a site barrier

**Found by** an independent tester of the failover fixes, a model.

**How it showed.** The previous server returned with an empty disk while the hold's other holder was down. It answered the barrier, and the release was delivered first.

**Cause.** A server counted as present by its id, although it had none of its old deliveries.

**Fix.** A server counts as absent for the check and for the barrier until it has been in a view of the whole roster with its present disk.

**Cost.** While a server is absent, an app that leaves a wiped server for another site without an answer is held. So it is in a cluster that was started with `--bootstrap` and has never been whole.

**Test.** `UnansweredFailoverScenarioTest.firstServerWithAnEmptyDiskDoesNotAnswerForItsPreviousOne`.
