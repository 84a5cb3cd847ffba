# leasefix-2: An old pause blocked a publisher for a whole merge

**Found by** an independent tester of the MQTT fixes, a model. It is a regression from the fix of K13.

**How it showed.** A server was paused for 1 s. In a much later merge, a connected client without an identifier got no PUBACK until the merge ended.

**Cause.** Each connection repeated the barrier of its CONNECT, and only at its next message. That barrier waits for a merge if the client may have been on the other side.

**Fix.** One `PauseBarrier` starts when the pause ends. It asks only the servers of the previous view, ends after 10 s, and does not apply to a generated identifier.

**Cost.** A client that moves to a still merging side during the pause is not noticed.

**Test.** `ClientSessionScenarioTest.pauseDelaysNoConnectedClientUntilAMergeEnds` fails without the fix.
