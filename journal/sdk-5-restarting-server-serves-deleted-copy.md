# sdk-5: A restarting server answered a start after a cursor from a deleted subscription

**Found by** an independent tester of the clients, a model.

**How it showed.** A name was deleted and created again while a server with a copy was down. An app with its own cursor attached there during the restart, and got `NOT_FOUND`, or `CONFLICT` for the old filters, in 12 of 12 attachments.

**Cause.** A server that was catching up accepted any request with a cursor for a name that it knew. That is safe only for a resumption, which names its subscription.

**Fix.** Every attachment without an identity waits for the catch-up, as after [a pause](lastfix-1-resumed-server-creates-again.md). The same script then failed in 0 of 6.

**Cost.** Such an app, and a reconnecting client of 0.2.0, waits or moves while the server catches up.

**Test.** `DurableDeletionScenarioTest.firstAttachmentWithACursorGetsNoCopyThatWasDeletedMeanwhile`, which fails without the fix.
