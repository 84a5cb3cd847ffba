# leasefix-6: A resent hold with the app's own `sequence` replaced its QoS 2 release

**Found by** an independent tester of the MQTT fixes, a model. It is a remainder of [orderfix-1](orderfix-1-resent-deletion-leaves-resent-hold.md).

**How it showed.** The app's own `producer` and `sequence` had stopped counting. After a reconnect, the resent QoS 1 hold was the retained value.

**Cause.** Only an unnamed resend lost its retain marker, and a new connection takes such a message for named until it has found the name's marker.

**Fix.** A session stores the names that have stopped counting, so its next connection treats their messages as unnamed from the start.

A QoS 1 message that was stored under the name, or broke its numbering, had no receipt, so its resend counted as new and replaced its successors. One under the name now gets a receipt once it is stored. The message that breaks the
numbering first waits for a write, which has those receipts and its own.

A first version wrote a receipt before each such message. That lowered a publisher's rate to 6 msg/s, against 622 without the properties, on overloaded cores.

**Cost.** One write when a name stops counting. 16 bytes in the session for each name that has stopped counting, up to 256.

**Rest.** [fencefix-2](fencefix-2-shared-inferred-name.md) has the cases in which another client breaks the numbering, or the QoS 2 message has a number too.

**Test.** `RetainedResendTest.resendWithTheAppsOwnNumberKeepsTheValueOfAnUnreleasedQos2Message` and `QosOrderTest.resendOfTheMessageThatBrokeTheNumberingKeepsItsSuccessor` fail without the fixes.
