# mqtt-8: An oversized QoS 0 packet ended a bridge's connection

**Found by** an independent tester of MQTT, a model.

**How it showed.** Behind a retained message of 2 MiB, 2 of 40 later messages arrived, over 4 connections.

**Cause.** `PacketSplitter` labelled every oversized packet QoS 1, so it blocked its successors.

**Fix.** The QoS comes from the packet.

**Cost.** None.

**Test.** `MqttPublishTest.oversizedQos0PacketOfABridgeKeepsItsConnection`.
