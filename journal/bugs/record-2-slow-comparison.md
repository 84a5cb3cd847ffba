# record-2: One comparison of tokens blocked a server for seconds

**Found by** an independent tester of recorded histories, a model.

**How it showed.** After 2,700 restarts of named producers across splits, comparing two concurrent tokens took 6.8 s on the protocol thread.

**Cause.** The fix of [ordering-3](ordering-3-tokens-across-a-gap.md) searched the opening frontiers once for each pair of gaps.

**Fix.** One search follows opening frontiers and gaps together. It still reads each recorded gap, and those are never dropped.

**Test.** `NamedProducerScenarioTest.comparisonReadsEachGapOnce`.
