# orderfix-5: A comparison waits for the heal

**Found by** an independent tester of the fixes for resends, a model.

**How it shows.** A named producer continues across a split without a token, and is held. A comparison of its token with a local one has no answer until the heal. 0.2.0 answered `CONCURRENT`.

**Cause.** The fix of [ordering-3](ordering-3-tokens-across-a-gap.md) waits for the record that names the missing predecessor.

**No fix.** Site B is isolated, has delivered X, and holds number 2 of a name. Number 1 is at site A. In one execution it has no token, and X and 2 are concurrent. In the other
an app carried the token of X to A, number 1 is held after it, and X is before 2. B's servers and the asking client are the same in both, so any answer before the heal is wrong
in one. A wrong answer is worse than a late one, so the fix of ordering-3 stays. A comparison with an unreachable token waits in the same way.

**Test.** `NamedProducerScenarioTest.tokenAfterAnOpenGapComparesDuringTheSplit`, an expected failure.
