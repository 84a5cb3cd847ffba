# connector-16: close did not wait in a callback

**Found by** an independent tester of the clients and connectors, a model, from a lead in the records.

**How it showed.** `close()` in an outcome's continuation refused most outstanding sends. An interrupted thread did not wait either.

**Cause.** It waited for callbacks, which cannot run while their thread waits, and so skipped the wait there.

**Fix.** On that thread it waits for the outcomes alone. It also defers an interrupt from before the call.

**Test.** `PublishingTest.closeWaitsForOutcomes*`.
