# K12: Servers ended with different retained states

**Found by** the project's own records.

**How it showed.** A name had a different hold under number 1 on each side of a split, and its release was held. Servers that delivered the other side's hold after the release kept it.

**Cause.** In a side stream, a named message replaced all lower numbers that happened to be delivered.

**Fix.** The accepting server marks a run whose dependencies cover all earlier messages of its producer. Such a run replaces only those, as in a shared stream. Using the fixed token instead would leave a hold that was pipelined with its release.

**Still open.** After a gap in the numbers no dependency names the earlier messages, so the release must go by number, or it would leave its own hold. With a reused number as well, the order of delivery decides. That needs a record of each deletion in the state. Servers that passed over a declared loss have delivered different messages.

**Cost.** One flag in the batch's trailer. Older batches lack it, and are applied as before.

**Test.** `NamedProducerScenarioTest.serversAgreeOnASubject*`, of which one is an expected failure.
