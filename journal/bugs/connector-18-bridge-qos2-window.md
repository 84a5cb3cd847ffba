# connector-18: A bridge lost all but 20 QoS 2 messages of a burst

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** Mosquitto 2.0.11 with `topic track/# in 2` got 21 of 101 messages, with no disconnect.

**Cause.** MQTT 3.1.1 has no Receive Maximum, so the server sent up to 256 unreleased messages. Mosquitto takes 20, and cannot report that it drops the others.

**Fix.** A bridge has at most 20 unfinished QoS 2 exchanges. QoS 1 is not limited.

**Cost.** A bridge gets 20 QoS 2 messages for each two round trips and session writes. One that sets neither `try_private` nor `notifications` is not recognized.

**Test.** `MqttSubscribeTest.bridgeHasAtMost20UnfinishedQos2Exchanges`.
