# ordering-3: Ordered messages compared as concurrent

**Found by** an independent tester of ordering, a model.

**How it showed.** A named producer continued without a token across a split. Its hold compared as concurrent with its release and with all that followed.

**Cause.** The release waited for a number, and no frontier names that dependency.

**Fix.** The sequencer and the custodians of such a stream publish the token of the message that closes the gap. A comparison that finds no order follows those records, and waits while one is due.

**Second fix.** There was no record if those three servers had the predecessor before the stream. A sequencer that has it now writes an ordinary dependency, and any other
waits for it from the opening of the stream. A comparison also gave up 5 s after its own server had delivered the stream, although the publishers can be minutes behind in a merge. It now waits until the stream is stable.

**Still open.** There is no record for a gap of an earlier version, or if all its publishers crash between their delivery of the predecessor and the storing of the record. A server that restarts while the record is due does not wait for it. The copies of a resent message also have unrelated tokens. Both would need the position of every old message.

**No complete fix for copies.** Site A stores M and then N of another producer. Across a split, B stores a resend of M and its successor S. In a second execution A stores N and then M.
The token of A's second position is concurrent with S in the first, and before it in the second. Once the batches are trimmed, every server's state is the same in both.
Tokens stay valid for ever, so telling them apart takes a permanent record for each duplicate, which no log budget bounds. Records for recent duplicates alone were not built: an answer would change when they expire.

**Cost.** A new control record, which checkpoints keep. A comparison of otherwise concurrent tokens waits for the heal if one follows an open gap.

**Test.** `NamedProducerScenarioTest.messagesOnBothSidesOfAGapCompareInCausalOrder`, `gapThatClosesBeforeItsStreamOpensComparesInCausalOrder` and `comparisonWaitsForALateGapRecord`; `firstCopyPrecedesTheSuccessorOfItsResend` is an expected failure.
