# mqttfix-4: messages before a DISCONNECT are dropped if the client reconnects at once

**Found by** an independent tester of the MQTT fixes, a model.

**How it showed.** A persistent client sent QoS 1, QoS 0 and DISCONNECT, and connected elsewhere. 6 of 40 QoS 0 messages were never stored; 0.2.0 stored all.

**Cause.** With the first version of [session quorums](../session-quorums.md), a claim fenced the old connection at once. Its QoS 1 message
still waited for a confirmation, so that and all behind it were discarded.

**Fix.** A revocation only asks the owner to finish. The claim follows its last write, or its absence from the view.

The same tester found that an owner kept asking a remote witness first after one slow answer. Witnesses of its site now always come first.

**Cost.** One more record, and one more replicated write in a row, for a CONNECT that resumes.

**Test.** `SessionQuorumScenarioTest.revokedOwnerCompletesItsWritesBeforeTheSessionMoves` and `ownerReturnsToTheWitnessOfItsSiteAfterAStall`;
both fail without the fixes. The reproduction on real processes stores 40 of 40.
