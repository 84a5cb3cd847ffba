# resendfix-1: One held value held the producers of an isolated site

**Found by** an independent tester of the fixes for resends, a model.

**How it showed.** A producer that had never left its site published a value on a subject with a held one. It was held with all its later messages, and so was the next producer of one of those subjects.

**Cause.** The first fix of [retained-8](retained-8-release-misses-held-hold.md) made every retained message wait for the held values of its subject.

**Fix.** Only a deletion waits, since it must not precede the hold that it cancels. A value stays beside the held one.

**Test.** `ResendScenarioTest.valueDoesNotWaitForAHeldValueOfItsSubject`.
