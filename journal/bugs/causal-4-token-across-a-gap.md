# causal-4: A deletion left a hold that preceded its token

**Found by** an independent tester of the core, a model.

**How it showed.** A named producer retained a hold, restarted across a split, and published a cancellation. Another app deleted the hold after the cancellation's token. All servers delivered the three in order, and kept the hold.

**Cause.** No frontier names the message before a gap in a producer's numbers. The records of [ordering-3](ordering-3-tokens-across-a-gap.md) come after the deletion, so the state cannot depend on them.

**Fix.** Each server notes the producer and the first number of every such stream when it delivers it. A held message whose past contains the stream also replaces that producer's lower numbers.

**Still open.** Another producer's value before the gap stays, since only the missing token names it. So does the hold, if the deletion's past is fixed in a merge and it is then not held.
Applying the rule to every message would let any app's message split the state after a reused number. With held ones alone it can still do so, which is new and is listed as [K12](K12-servers-disagree.md). That takes a reused number in a split of three parts, while the old bug took only a restart.

**Failed attempt.** Each site's leader stored a hidden duplicate of a retained message whose context named the values that compared as before it. On four real servers, 200 deletions and replacements then left no hold, against 180.
An independent tester of that change, a model, showed three new bugs, and it was undone, since a lost value is worse than a stale one:

| Id | Effect | Cause |
|---|---|---|
| hiddenfix-1 | A deletion removed a hold that was published 3 s after it. | The gap was closed by a resend, whose token covers all that its server has delivered by then. |
| hiddenfix-2 | A value's token compared as after its own successor. | With a slow clock, the duplicate became the value's origin. |
| hiddenfix-3 | A concurrent value of a name with a reused number was removed. | The duplicate's batch follows all that the leader has delivered. |

The first shows the limit of any such fix: the copy that closes a gap need not have the past of the first one.

**Cost.** One more entry for each gap, in the heap and in checkpoints.

**Test.** `NamedProducerScenarioTest.deletionAfterAToken*`, of which one is an expected failure.
