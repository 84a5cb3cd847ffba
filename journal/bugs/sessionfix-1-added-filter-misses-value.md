# sessionfix-1: An added filter missed its retained value

**Found by** an independent tester of the fixes for MQTT sessions, a model.

**How it showed.** 3 of 3 sessions that returned after a turnover and added a filter got neither the hold nor an error.

**Cause.** `RetainedReplays` sent a value after the session's position only when the reader got that message, and the spill files lack a new filter's matches.

**Fix.** Before each delivery, `LateValueGate` releases the values that its cursor has passed, so each is sent at its position in the causal order. A cursor omits
the entries that it implies, so the gate asks the node whenever the cursor names a further stream. This also replaces the rule that a declared loss
releases all waiting values, which sent some before their predecessors.

**Cost.** While values wait, one call to the node for each new stream, and a comparison for each stream that has a value. A last value can wait a second for the reader's progress.

**Test.** `AbsentSessionTest.addedFilterGetsItsRetainedValuesInCausalOrder`.
