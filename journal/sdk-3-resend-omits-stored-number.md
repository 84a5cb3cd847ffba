# sdk-3: A named MQTT producer that mixed QoS 0 and 1 stopped for good

**Found by** an independent tester of the clients, a model.

**How it showed.** Numbers 1, 2 and 3 were stored, with 2 at QoS 0, and the connection failed. Paho resent 1 and 3, and neither 3 nor any later message was answered. The numbers 1, 2, 3, 2, 4 got `sequence_gap` with no fault.

**Cause.** `InboundFlow` compared a number with its connection's previous packet. That proves no gap, since any connection can have stored the numbers between them.

**Fix.** The comparison is deleted. The protocol thread decides from the stored numbers, as it did for a connection's first message.

**Cost.** A number that really skips is refused after a query round. While a server is absent, it is held instead, as its resend already was.

**Test.** `ProducerNumberingTest.resendsMayOmitStoredNumbersButNoNewNumberMaySkip` fails without the fix. It also took over the check of a real gap from `MqttPublishTest`, whose node has no numbering.
