# sdk-5: A restarting server answered a start after a cursor from a deleted subscription (open)

**Found by** an independent tester of the clients, a model.

**How it showed.** A name was deleted and created again while a server with a copy was down. An app with its own cursor attached there during the restart, and got `NOT_FOUND`, or `CONFLICT` for the old filters, in 12 of 12 attachments.

**Cause.** A server that was catching up accepted any request with a cursor for a name that it knew. That is safe only for a resumption, which names its subscription.

**Failed attempt.** Every attachment without an identity waited for the catch-up, and the tester's script then failed in 0 of 6. But `bin/simulate --seed 26 --full-logs` no longer converged. The subscription had filled two servers of a site,
so none of the site became ready, and the app, which knows one server, was not served. A stopped site is worse than the error, so the change was undone. Accepting the app once a neighbour has confirmed the copy was not tried.

**Test.** `DurableDeletionScenarioTest.firstAttachmentWithACursorGetsNoCopyThatWasDeletedMeanwhile` is expected to fail.
