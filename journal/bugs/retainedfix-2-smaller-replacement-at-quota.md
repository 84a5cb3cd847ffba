# retainedfix-2: A smaller replacement had no outcome at the retained quota

**Found by** an independent tester of the fixes for retained state, a model.

**How it showed.** The state was full. A named producer without tokens replaced another producer's value by a smaller one. That message and the deletions behind it stayed unknown.

**Cause.** The quota assumed that a possible resend replaces only its producer's values, which the fix of [K11](K11-release-leaves-hold.md) had changed.

**Fix.** A run that fits only as a replacement of all values reserves that growth. The node refuses it unless its check lets it replace them, or it is a duplicate. Accepting it in any case would let the state grow without a bound in a split.

**Cost.** None.

**Test.** `RetainedLimitsTest.fullStateAcceptsAPossibleResendThatReplacesALargerValue`, `NamedProducerScenarioTest.possibleResendThatFitsTheQuotaOnlyAsAReplacementIsRefusedInASplit`.
