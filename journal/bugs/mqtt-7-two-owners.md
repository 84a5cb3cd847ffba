# mqtt-7: a split inside a site gives a session two owners

**Found by** an independent tester of MQTT, a model.

**How it showed.** A session went on at an isolated pair and was also taken over. After the heal, three servers had only its release and two only its hold.

**Cause.** The taker inferred from its own sequence of views that the owner had left alone, and the owner inferred from another sequence that it could not have been replaced.

**Fix.** [Session quorums](../session-quorums.md): a takeover needs every witness, and the pair has one.

**Cost.** See [session quorums](../session-quorums.md#cost).

**Test.** `SessionQuorumScenarioTest.pairThatSeemsToLeaveInTwoStepsKeepsItsSession` and `RandomSessionTest`. The reproduction on real processes passes.
