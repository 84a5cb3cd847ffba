# causal-4: A deletion left a hold that preceded its token

**Found by** an independent tester of the core, a model.

**How it showed.** A named producer retained a hold, restarted across a split, and published a cancellation. Another app deleted the hold after the cancellation's token. All servers delivered the three in order, and kept the hold.

**Cause.** No frontier names the message before a gap in a producer's numbers. The records of [ordering-3](ordering-3-tokens-across-a-gap.md) come after the deletion, so the state cannot depend on them.

**Fix.** Each server notes the producer and the first number of every such stream when it delivers it. A held message whose past contains the stream also replaces that producer's lower numbers.

**Still open.** Another producer's value before the gap stays, since only the missing token names it. So does the hold, if the deletion's past is fixed in a merge and it is then not held.
Applying the rule to every message would let any app's message split the state after a reused number. With held ones alone it can still do so, which is new and is listed as [K12](K12-servers-disagree.md). That takes a reused number in a split of three parts, while the old bug took only a restart.

**Cost.** One more entry for each gap, in the heap and in checkpoints.

**Test.** `NamedProducerScenarioTest.deletionAfterAToken*`, of which one is an expected failure.
