# leasefix-6: A resent hold with the app's own `sequence` replaced its QoS 2 release

**Found by** an independent tester of the MQTT fixes, a model. It is a remainder of [orderfix-1](orderfix-1-resent-deletion-leaves-resent-hold.md).

**How it showed.** The app's own `producer` and `sequence` had stopped counting. After a reconnect, the resent QoS 1 hold was the retained value.

**Cause.** Only an unnamed resend lost its retain marker, and a new connection takes such a message for named until it has found the name's marker.

**Fix.** A receipt shows that the first copy was unnamed, so such a resend is treated alike.

**Open.** A QoS 1 message that was stored under the name, or broke its numbering, has no receipt. If it is resent after that, it counts as new, as in 0.2.0. Receipts for named messages should end that; we did not try them.

**Test.** `RetainedResendTest.resendWithTheAppsOwnNumberKeepsTheValueOfAnUnreleasedQos2Message` fails without the fix.
`QosOrderTest.resendOfTheMessageThatBrokeTheNumberingKeepsItsSuccessor` is expected to fail.
