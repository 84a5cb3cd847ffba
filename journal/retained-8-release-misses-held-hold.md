# retained-8: A release left a hold that was still held

**Found by** an independent tester of retained state, a model.

**How it showed.** One server acknowledged a hold as held, and then its release. All servers had the hold after the heal.

**Cause.** A server's frontier has no held messages, so that they delay no other producer.

**Fix.** The server lists its undelivered values by a hash of the subject, and a frontier query names its subjects. A deletion depends on those values, and is held with them.

**The first version** had three bugs: [resendfix-1](resendfix-1-held-value-spreads.md), [resendfix-3](resendfix-3-restart-forgets-held-hold.md) and [resendfix-4](resendfix-4-held-values-exhaust-heap.md).

**Still open.** A deletion passes a held value until the view shows the split; see [orderfix-3](orderfix-3-orphaned-held-value.md). A value does not replace another producer's held value, so both stay. A second, held copy of it could remove that one from the state, but subscribers would still get the old value last.

**Cost.** A producer that deletes a held value is held until the heal. After a start, retained sends get `catching_up` until the site's held batches are read.

**Test.** `ResendScenarioTest`: `releaseRemovesAHeldHoldAndOtherSubjectsDoNotWait`, `valueDoesNotWaitForAHeldValueOfItsSubject`, `heldValuesOfOneSubjectDoNotAccumulateInTheHeap`.
