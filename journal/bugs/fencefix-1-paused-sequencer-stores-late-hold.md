# fencefix-1: A paused sequencer stores a hold after its release (open)

**Found by** an independent tester of the session fixes, a model. It is a remainder of [K13](K13-late-qos1-copy.md).

**How it showed.** A persistent session's QoS 1 hold was forwarded to a sequencer that was paused. The session's server crashed and restarted, and the client resent and released the hold. Once the sequencer
continued, all servers delivered hold, release, hold. That showed for 2 of 6 pairs of servers.

**Cause.** From the code: the restarted owner and its other witness are a quorum, so the claim does not ask the paused one. The crash has lost the run's id, so the resend has another. A sequencer does not check leases.
Since the fence forwards these runs also at a site's own sequencer, that server's sessions are now exposed too.

**Fix.** None was tried. The sequencer would have to confirm the lease of each forwarded run after a pause, and one that is already in its stream would still be stored.

**Test.** None of its own. `QosOrderTest.cutOffServersStoreNoHoldAfterItsRelease` is the expected failure of K13.
