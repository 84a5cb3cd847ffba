# history-1: A QoS 2 subscriber got 92 msg/s when QoS levels alternated

**Found by** an independent tester of recorded histories, a model.

**How it showed.** With 250 msg/s each at QoS 1 and 2, a persistent subscriber fell behind without bound, until its messages were trimmed.

**Cause.** Some clients give a QoS 2 message to the app at PUBLISH, and others at PUBREL. So for one order a lower QoS must follow the PUBREL, and the next QoS 2 message must follow that. Each change then costs a round trip and the write of the PUBREC. Storing packet identifiers ahead would remove only one of two writes.

**Fix.** `QosBoundaryMeter` notices 16 waits that exceed the time between them by 250 ms. QoS 1 messages that would wait are then sent at the granted QoS 2, until none has had to for a second. The reproduction on real processes had a p99 of 255 ms at 300 msg/s. Raising QoS 0 too was tried and undone: a subscriber that tells its traffic apart by QoS failed on it.

**Cost.** This departs from MQTT's rule of the lower QoS, and the manual lists it. Alternation with QoS 0, or with a filter that is granted a lower QoS, is still limited.

**Test.** `MqttSubscribeTest.alternatingQosIsSentWithoutAWaitForEachMessage` and `QosBoundaryMeterTest`. `QosOrderTest.alternationWithQos0NeedsNoRoundTripForEachMessage` is expected to fail.
