# orderfix-5: A comparison waits for the heal

**Found by** an independent tester of the fixes for resends, a model.

**How it shows.** A named producer continues across a split without a token, and is held. A comparison of its token with a local one has no answer until the heal. 0.2.0 answered `CONCURRENT`.

**Cause.** The fix of [ordering-3](ordering-3-tokens-across-a-gap.md) waits for the record that names the missing predecessor.

**No fix.** That predecessor may follow the other token, so `CONCURRENT` could be wrong. A late answer was preferred.

**Test.** `NamedProducerScenarioTest.tokenAfterAnOpenGapComparesDuringTheSplit`, an expected failure.
