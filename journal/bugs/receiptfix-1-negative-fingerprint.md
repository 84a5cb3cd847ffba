# receiptfix-1: One retained message of a clean session stopped every server

**Found by** an independent tester of the receipts, a model. It came with the [attempt for clean sessions](orderfix-2-reused-packet-id-deletion-leaves-hold.md), which no release has.

**How it showed.** Half of all contents made each server exit with `MalformedDataException`, also after restarts.

**Cause.** A fingerprint could be a negative `int`, which the codec writes and does not read. The attempt's tests used one content.

**Fix.** The attempt is undone. The checksums of persistent sessions have 14 bits.

**Test.** `QosOrderTest.retainedMessagesOfManyContentsAndHighPacketIdsAreStored`.
