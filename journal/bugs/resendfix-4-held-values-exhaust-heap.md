# resendfix-4: Held retained messages exhausted the heap

**Found by** an independent tester of the fixes for resends, a model.

**How it showed.** A held producer that updated 100 subjects in a split ended its server with an `OutOfMemoryError`.

**Cause.** The list of [retained-8](retained-8-release-misses-held-hold.md) had an entry for each message.

**Fix.** It has one position for each subject and stream, and at most 65,536. Further subjects [share a filter](orderfix-4-held-subject-overflow.md). The reproduction on real processes now stores 3.5 million such messages with a heap of 96 MiB.

**Test.** `ResendScenarioTest.heldValuesOfOneSubjectDoNotAccumulateInTheHeap`.
