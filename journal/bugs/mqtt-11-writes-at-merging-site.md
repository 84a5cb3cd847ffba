# mqtt-11: a takeover lacks writes whose second copy is at a merging site

**Found by** an independent tester of MQTT, a model.

**How it showed.** An owner that was cut off from its site went on acknowledging for a second. Its neighbours took the session over from an older state, and messages were lost or misordered.

**Cause.** A write completed on any two disks, which need not include a server that a takeover consults.

**Fix.** [Session quorums](../session-quorums.md). QoS 1 has no writes and had the same gap, so PUBACK, PUBREC and each PUBLISH to the client wait for a witness too.

**Cost.** See [session quorums](../session-quorums.md#cost).

**Test.** `SessionQuorumScenarioTest.ownerThatReachesOnlyAnotherSiteCompletesNoWrite` and `MqttOwnershipTest`. The reproduction on real processes passes.
