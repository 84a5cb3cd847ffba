# mqttfix-1: A retained QoS 1 hold returned after its release

**Found by** an independent tester of the MQTT fixes, a model.

**How it showed.** After one dropped connection, 5 and 7 of 20 topics of stock Paho kept their older value.

**Cause.** The fix of K13 gave retained QoS 1 messages stored ids, and dropped each before its PUBACK. The hold's resend then had a new id, while the release's was removed as a duplicate.

**Fix.** That part is undone, so all QoS 1 resends are stored again in order. Giving new ids only from the first such resend on would leave gaps in the numbers that QoS 2 messages share.

**Cost.** K13 stays open for a retained message that was already submitted.

**Test.** `RetainedResendTest.resendOfAnAcknowledgedValueIsFollowedByThatOfItsSuccessor`.
