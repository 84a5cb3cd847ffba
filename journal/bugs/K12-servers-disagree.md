# K12: Servers ended with different retained states

**Found by** the project's own records.

**How it showed.** A name had a different hold under number 1 on each side of a split, and its release was held. Servers that delivered the other side's hold after the release kept it.

**Cause.** In a side stream, a named message replaced all lower numbers that happened to be delivered.

**Fix.** The accepting server marks a run whose dependencies cover all earlier messages of its producer. Such a run replaces only those, as in a shared stream. Using the fixed token instead would leave a hold that was pipelined with its release.

**Second fix.** After a gap in the numbers no dependency names the earlier messages, so the release must go by number. It now leaves a tombstone in the state, which also
replaces a lower number that is delivered later and does not follow it. A tombstone expires with the common past of [K11](K11-release-leaves-hold.md).

**Third fix.** The fix of [causal-4](causal-4-token-across-a-gap.md) goes by number too. A held message that removes a value in that way now leaves a tombstone in its place,
so the state does not grow.

**Still open.** If only one of the two messages under the number is still a value of the subject, a server that has the other one removes nothing and leaves no tombstone.
Covering that takes a tombstone for each gap in the past of each held message: 1,000 producers that crossed a split and 65,000 held subjects would need 20 GB at every server.
That crash would be worse, and so would undoing the fix of causal-4, whose bug takes only a restart.
A second message under the number that is still held when the tombstone expires stays as well. Servers that passed over a declared loss have delivered different messages.

**Cost.** One flag in the batch's trailer. Older batches lack it, and are applied as before. A tombstone counts against the quota, and does not expire while a server is absent.

**Test.** `NamedProducerScenarioTest.serversAgree*`, of which one is an expected failure.
