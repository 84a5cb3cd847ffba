# sdk-5: A restarting server answered a start after a cursor from a deleted subscription

**Found by** an independent tester of the clients, a model.

**How it showed.** A name was deleted and created again while a server with a copy was down. An app with its own cursor attached there during the restart, and got `NOT_FOUND`, or `CONFLICT` for the old filters, in 12 of 12 attachments.

**Cause.** A server that was catching up accepted any request with a cursor for a name that it knew. That is safe only for a resumption, which names its subscription.

**Failed attempt.** Every attachment without an identity waited for the catch-up, and the tester's script then failed in 0 of 6. But `bin/simulate --seed 26 --full-logs` no longer converged. The subscription had filled two servers of a site,
so none of the site became ready, and the app, which knows one server, was not served. A stopped site is worse than the error, so the change was undone.

**Fix.** A first attachment at such a server asks the servers of the other copies, and is accepted once one of them, or a neighbour of a full server, has answered that the subscription exists. That needs no catch-up, so a full site still serves its app.
Without an answer, after a deletion or for other filters it gets `UNAVAILABLE`, which the client retries. A first version only asked, and took a round without a live link as a confirmation; the test caught that.

**Cost.** One round trip for a first attachment during a catch-up.

**Test.** `DurableDeletionScenarioTest.firstAttachmentWithACursorGetsNoCopyThatWasDeletedMeanwhile` now expects the error in the attachment's callback and not from the call, and then a successful retry. `filtersOfACopyThatWasDeletedMeanwhileCauseNoConflict` has the other symptom.
