# mqtt-13: a merge admits a client with an assigned identifier

**Found by** an independent tester of MQTT, a model.

**How it showed.** The client got Session Present 0 during the merge, and its release preceded its hold.

**Cause.** Its first connection was recorded only under the hash that all clients without an identifier share.

**Fix.** It is recorded under both hashes, and before CONNACK.

**Cost.** While a site is absent, CONNACK waits for one more record.

**Test.** `ClientSessionScenarioTest.mergeRefusesAnIdentifierThatTheOtherSideHasAssigned`. The reproduction on real processes passes.
