# retained-8: A release left a hold that was still held

**Found by** an independent tester of retained state, a model.

**How it showed.** One server acknowledged a hold as held, and then its release. All servers had the hold after the heal.

**Cause.** A server's frontier has no held messages, so that they delay no other producer.

**Fix.** The server lists its undelivered values by a hash of the subject, and a frontier query names its subjects. A deletion depends on those values, and is held with them.

**The first version** had three bugs: [resendfix-1](resendfix-1-held-value-spreads.md), [resendfix-3](resendfix-3-restart-forgets-held-hold.md) and [resendfix-4](resendfix-4-held-values-exhaust-heap.md).

**No rule keeps all promises.** A server has acknowledged a value as held, and another producer deletes its subject there. Either that app knows of the hold and releases it, or it
means an older value. The server gets the same bytes in both cases. The first forbids delivery before the hold. In the second, P5 and P10 demand it at once.

| Option | Result |
|---|---|
| The deletion names the held value without depending on it | The state is right. But every subscriber gets the release and then its hold, and keeps a hold that the state lacks. Hiding that hold is a silent gap, and repeating the release is a duplicate. |
| The deletion is refused | P10 breaks instead of P5. MQTT clients and possible resends would retry until the heal, with nothing stored. |
| **The deletion is held** (chosen) | Its producer waits, and is told so. |

A release before its hold is worse than that wait, so the fix stays. A value stays beside the held one, which shows the conflict to subscribers and in the state alike.
Holding it too was built, and [stopped an isolated site's producers](resendfix-1-held-value-spreads.md). The first row applies to it as well: live subscribers would get the replaced value last.

**Cost.** A producer that deletes a held value is held until the heal. After a start, retained sends get `catching_up` until the site's held batches are read.

**Test.** `ResendScenarioTest`: `releaseRemovesAHeldHoldAndOtherSubjectsDoNotWait`, `valueDoesNotWaitForAHeldValueOfItsSubject`, `heldValuesOfOneSubjectDoNotAccumulateInTheHeap`.
