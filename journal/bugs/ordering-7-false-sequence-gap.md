# ordering-7: The successor of a stored message was refused

**Found by** an independent tester of ordering, a model.

**How it showed.** Just after a cut, number 2 got `sequence_gap` although number 1 was stored behind the cut.

**Cause.** A whole view and live links counted as proof of an absence, and a view outlasts a cut.

**Fix.** The refusal needs an answer from every server of the roster, given after the run arrived, and the delivery of what they had. Otherwise the run is held. `sequence_conflict` for a possible resend had the same mistake.

**Cost.** Such a refusal takes one query round longer.

**Test.** `NamedProducerScenarioTest`: `successorOfAMessageBehindAFreshCutIsHeld`, `resendOfAMessageBehindAFreshCutIsNoConflict`.
