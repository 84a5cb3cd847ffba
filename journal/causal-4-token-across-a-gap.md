# causal-4: A deletion left a hold that preceded its token

**Found by** an independent tester of the core, a model.

**How it showed.** A named producer retained a hold, restarted across a split, and published a cancellation. Another app deleted the hold after the cancellation's token. All servers delivered the three in order, and kept the hold.

**Cause.** No frontier names the message before a gap in a producer's numbers. The records of [ordering-3](ordering-3-tokens-across-a-gap.md) come after the deletion, so its effect cannot depend on them.

**Fix.** Each server notes the producer and the first number of every such stream when it delivers it. A held message whose past contains the stream also replaces that producer's lower numbers.
Applying the rule to every message would let any app's message split the state after a reused number. With held ones alone it can still do so, which is new and is listed as [K12](K12-servers-disagree.md). That takes a reused number in a split of three parts, while the old bug took only a restart.

**Second fix.** Another producer's value before the gap stayed for good, and so did the hold if the deletion was not held. Each server now notes a message that leaves a value although its context follows a gap.
If the value's token compares as before that context, each site's leader stores a copy of the message with the value's token as its context. The copy is a duplicate, so no subscriber gets it. What it replaces
is in its batch, so servers agree even if their comparisons differ, and no format changes.

**Still open.** The value goes only with that copy, and subscribers get no event. It stays if the comparison finds no order, as for a resent value of which only a later copy precedes the gap,
or if every server restarts or copies a peer's state before a leader has written the copy.
Removing it with the deletion itself was not built. Servers can have delivered different copies of the message before the gap, with different pasts, so they would need one agreed record of that past. The deletion would have to wait for it, and for ever if its publishers are lost.

**Cost.** One more entry for each gap, in the heap and in checkpoints. One copy of such a message for each site. A server examines at most 32 such messages in a tick.

**Test.** `NamedProducerScenarioTest.deletionAfterAToken*` and `GapReplacementScenarioTest`, which has one expected failure. On four real servers, 200 deletions and replacements left 180 holds without the second fix and none with it.
Both runs kept all 20 concurrent values, and delivered each message once.
