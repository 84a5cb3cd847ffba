# app-5: A resent QoS 2 deletion left its hold

**Found by** an independent tester of the clients and connectors, a model. It is a regression from the fix of retained-4.

**How it showed.** A restarted app deleted 149 holds under packet identifiers that it had used before, and its server was killed. About 30 holds stayed.

**Cause.** The range that summarizes old receipts also answered for QoS 2, so a packet with no copy counted as stored.

**Fix.** PUBREL ends a QoS 2 receipt exactly, so such a receipt never enters the range, and the range never answers for it.

**Cost.** A stored session has a second receipt for each unreleased retained message.

**Test.** `RetainedResendTest.qos2ResendWithNoCopyIsNewUnderAReusedPacketId` fails without the fix.
