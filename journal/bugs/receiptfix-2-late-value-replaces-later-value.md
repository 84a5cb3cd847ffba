# receiptfix-2: A clean session's unacknowledged value replaced its later one

**Found by** an independent tester of the receipts, a model. It came with the [attempt for clean sessions](orderfix-2-reused-packet-id-deletion-leaves-hold.md), which no release has.

**How it showed.** A client published `old` at a server that was cut off or paused, and then `new` elsewhere. After the heal `old` was the value of 10 of 10 topics.

**Cause.** The run was accepted only once its fingerprint was stored, so after the heal, and it replaced all that its server had delivered by then.

**Fix.** The attempt is undone.

**Test.** `QosOrderTest.cleanSessionsValueAtACutOffServerReplacesNoLaterValue`. With the attempt it fails earlier, by the crash of receiptfix-1.
