# client-5: Delivered messages were reported as refused

**Found by** an independent tester of the client, a model.

**How it showed.** A repeated outbox filled the client's buffer, and half of its delivered messages got `buffer_full`.

**Cause.** Only a server's refusals considered that an earlier process may have stored the message.

**Fix.** The client counts the numbers of the messages that it gives up. Below the first new number the outcome is unknown, with a failed final outcome, unless the message itself is invalid or conflicts.

**Cost.** A named producer that declares no new number gets `Unknown` for `too_large` and `client_closed` too.

**Test.** `PublishingTest.aFullBufferLeavesPossibleResendsUnknown`.
