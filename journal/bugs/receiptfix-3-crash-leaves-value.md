# receiptfix-3: After a crash, a resent deletion of a clean session still deleted nothing

**Found by** an independent tester of the receipts, a model. It came with the [attempt for clean sessions](orderfix-2-reused-packet-id-deletion-leaves-hold.md), which no release has.

**How it showed.** Up to 10 of 20 deletions that were resent after a SIGKILL left another client's value.

**Cause.** The fingerprint was stored and the message was not, which looks like a first copy.

**Fix.** None. The attempt is undone, and this is the open case of orderfix-2.

**Test.** `QosOrderTest.resentDeletionOfACleanSessionDeletesAnotherClientsValue` is expected to fail.
