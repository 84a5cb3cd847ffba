# connector-13: A header with U+FEFF stopped Paho Python

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** `crew.py board` exited at every start.

**Cause.** Paho takes U+FEFF in a property for a malformed packet, although MQTT allows it.

**Fix.** It is sent as `?`, like the other characters on which clients disconnect.

**Cost.** MQTT subscribers see such a header altered.

**Test.** `MqttSubscribeTest.propertyHasNoByteOrderMark`.
