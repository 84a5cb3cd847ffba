# mqtt-6: both sides of a cut take a crashed server's sessions over

**Found by** an independent tester of MQTT, a model.

**How it showed.** After a crash and a cut between sites, 5 of 17 sessions resumed on both sides. Two QoS 2 messages got one id, and the sites kept different ones for good.

**Cause.** A takeover counted the owner's site peers in the installed view, which is stale after a silent cut. A resumed session then continued the stored message numbers.

**Fix.** Each connection starts a new producer, so no id names two contents. [Session quorums](../session-quorums.md) replace the rule.

**Cost.** See [session quorums](../session-quorums.md#cost).

**Test.** `InboundReceiptsTest`, `SessionQuorumScenarioTest.siteWhoseViewIsStaleTakesNoSessionOver` and `RandomSessionTest`. The reproduction on real processes passes.
