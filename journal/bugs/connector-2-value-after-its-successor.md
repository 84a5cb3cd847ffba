# connector-2: A resumed session got a message before the retained value that precedes it

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A connection failed with a value and a later message in flight. The session then got departure, hold.

**Cause.** The next connection resends the exchanges of the log first, and the state afterwards.

**Fix.** A persistent session sends no message of the log while a value is unacknowledged. Merging the state into the resends would need new exchanges in the middle of the window.

**Cost.** One round trip after the values.

**Test.** `RetainedReplayTest.resumedSessionGetsAValueBeforeItsSuccessor`.
