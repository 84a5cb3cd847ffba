# record-1: A release overtook a hold that was stored as not held

**Found by** an independent tester of recorded histories, a model.

**How it showed.** Just after a heal, a held producer's next hold was reported as not held. Another app's release at that server was delivered first.

**Cause.** The hold was still in the side stream, whose missing cause had arrived. The server's frontier has no undelivered side streams.

**Fix.** That of [core-1](core-1-release-overtakes-acknowledged-hold.md): such an outcome waits for the delivery.

**Test.** `ResendScenarioTest.messageThatIsStoredAsNotHeldIsDeliveredAtItsServer`.
