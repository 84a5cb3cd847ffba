# receiptfix-4: A short loss of links disconnected clean retained publishers

**Found by** an independent tester of the receipts, a model. It came with the [attempt for clean sessions](orderfix-2-reused-packet-id-deletion-leaves-hold.md), which no release has.

**How it showed.** A cut of 50 ms gave DISCONNECT 0x89, where other sends are delayed.

**Cause.** The fingerprint's write was refused without the grace period that messages have.

**Fix.** The attempt is undone.

**Test.** None of its own, since the write no longer exists.
