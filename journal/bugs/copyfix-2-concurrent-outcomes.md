# copyfix-2: Consecutive outcomes of one client compared as concurrent

**Found by** an independent tester of the fix of [trace-2](trace-2-resent-hold-compares-after-release.md), a model. It was a regression of that fix.

**How it showed.** Under cuts, pauses and lost replies, 5 of 20,571 and 2 of 18,554 pairs of consecutive outcomes were `CONCURRENT`.

**Cause.** A message had a copy on each side of a split. Its outcome named one of them, and the next outcome named a first copy that followed the other.

**Fix.** The rule of [copyfix-1](copyfix-1-outcomes-in-reverse-order.md), with the same limit and cost.

**Test.** `ResendTokenScenarioTest.outcomeFollowsThePreviousOneIfTheirFirstCopiesAreConcurrent`, within one run and across two.
