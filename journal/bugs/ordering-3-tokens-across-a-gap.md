# ordering-3: Ordered messages compared as concurrent

**Found by** an independent tester of ordering, a model.

**How it showed.** A named producer continued without a token across a split. Its hold compared as concurrent with its release and with all that followed.

**Cause.** The release waited for a number, and no frontier names that dependency.

**Fix.** The sequencer and the custodians of such a stream publish the token of the message that closes the gap. A comparison that finds no order follows those records, and waits while one is due.

**Second fix.** There was no record if those three servers had the predecessor before the stream. A sequencer that has it now writes an ordinary dependency, and any other
waits for it from the opening of the stream. A comparison also gave up 5 s after its own server had delivered the stream, although the publishers can be minutes behind in a merge. It now waits until the stream is stable.

**Third fix.** Three more cases gave `CONCURRENT`, all in the simulator. A server that restarted while the record was due did not wait for it. A comparison did not look for open gaps behind another gap's record.
A stable stream's record could be lost by crashes, or still be behind its publishers' backlog. The wait now follows from the `GapStart` that checkpoints keep, and the search for open gaps follows records.
Where a comparison used to give up, it first reads the server's own journal back to the predecessor.

**Still open.** There is no order if the record is missing and that server has trimmed the predecessor, or for a gap that an earlier version delivered. Both would need the position of every old message.

**No fix for concurrent copies.** Site A delivers N, and then stores M of another producer, so M's token covers N. Across a split, B stores a resend of M and delivers its successor S, without N.
That token is also a cursor that covers N and M. As M's token it is before S, and as a cursor it is not, since a reader at S can lack N. The two requests are the same bytes, so either answer is wrong for one.
`BEFORE` would also put N before S by transitivity, which hides a conflict if both are holds. Tokens that name a message and not a position would be another format, and the issued ones stay valid.

Where A has stored nothing but M since the cut, both uses agree. A fix of that case alone takes a permanent record for each duplicate, which no log budget bounds, and was not built.

**No fix after an unanswered publish.** The app publishes S at A, which fails before it reads the request, and continues across a split. In one execution A delivered the hold H just before the call, so H is before S. In the
other it delivered H just after it, and they are concurrent. All servers and the client hold the same bytes in both. S is [delivered after H](ordering-8-failover-overtakes-cause.md) in both, and `CONCURRENT` is the answer that hides no conflict.

**Cost.** A new control record, which checkpoints keep. A comparison of otherwise concurrent tokens waits for the heal if one follows an open gap, now also after a restart. A search of the journal reads about 300,000 runs a second at most, once for each gap, and such comparisons wait for it.

**Test.** In `NamedProducerScenarioTest`: `messagesOnBothSidesOfAGapCompareInCausalOrder`, `gapThatClosesBeforeItsStreamOpensComparesInCausalOrder`, `stableGapWithoutItsRecordComparesInCausalOrder` and `comparison*Gap*`. `tokenOfAFirstCopyCovers*` shows N.
`firstCopyPrecedesTheSuccessorOfItsResend` and `ResendTokenScenarioTest.messageFollowsTheDeliveriesOfAServerThatFailedInASplit` are expected failures.
