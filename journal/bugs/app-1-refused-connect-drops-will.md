# app-1: A CONNECT that was never accepted ended the live connection and dropped its will

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A CONNECT that was refused, or closed before CONNACK, ended the client's other connection, also at a later heal. Its will was never published.

**Cause.** One record, published a round trip before the claim was decided, announced the CONNECT, ended older connections and removed their wills.

**Fix.** These are now three steps of `LocalLeases`.

1. `Attempt` is published at once. It only makes a due will and the old connection's messages wait.
2. A revocation, a claim or a write follows once the barrier has passed, the quota has space and the session's quorums have answered a query.
3. `Outcome` follows CONNACK or the close. Only an accepted one ends wills, and connections that have no stored session.

The first record cannot be left out. A will and a reconnect would then pass their barriers together, and a retained will could replace what the new connection
publishes. An attempt without an outcome counts as failed after 10 s. Attempts that start over 10 s after a will began to wait do not delay it.

**What remains.** A session has one writer, so its old connection ends before the new one gets CONNACK. No server can know that a client will not close
in that time, or while CONNACK is on its way. MQTT 5, section 3.1.4, has the same order. The old connection's will is then published.

**Cost.** One more record for each CONNECT. A handover no longer overlaps the barrier, so a CONNECT that resumes takes one more write and a round trip to
the session's last server. A clean session's old connection at another server ends up to one trip after the new CONNACK. A crash
just before the outcome is stored publishes both wills.

**Test.** `WillTest.refusedConnectDropsNoWill`, `ClientSessionScenarioTest.claimThatIsWithdrawnDuringItsBarrierRevokesNothing` and
`claimThatIsRefusedInASplitRevokesNothingAtTheHeal` fail without the fix. `WillScenarioTest` has the outcomes of an attempt.
