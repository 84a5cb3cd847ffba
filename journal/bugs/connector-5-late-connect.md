# connector-5: an abandoned CONNECT ends the live connection

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** When a paused server continued, 24 of 24 connections at another server got 0x8E.

**Cause.** The claim was published before the end of the socket was read.

**Fix.** A claim is published at the next tick, and not within 400 ms after a pause.

**Cost.** Up to 20 ms of a CONNECT, which the barrier overlaps.

**Test.** `ClientSessionScenarioTest.claimThatIsWithdrawnRightAfterAPauseRevokesNothing`. The reproduction on real processes passes.
