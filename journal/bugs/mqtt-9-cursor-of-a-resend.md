# mqtt-9: The cursor of a resent message skipped messages

**Found by** an independent tester of MQTT, a model.

**How it showed.** A session resumed at a server with another order. Reading from the cursor of its resent message skipped 5 of 5 messages.

**Cause.** The cursor came from the subscriber that rereads, which passes over all other messages.

**Fix.** That cursor is used only while rereading has passed nothing that the client may lack, and finds the exchanges in their original order. From then on it stays fixed. Always using the cursor before the first exchange would repeat messages in the ordinary case too.

**Cost.** Where the orders differ, reading from such a cursor repeats the resent messages.

**Test.** `MqttResumptionTest.cursorOfAResentMessageCoversOnlyWhatTheClientHas`.
