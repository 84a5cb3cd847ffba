# sdk-3: A named MQTT producer that mixes QoS 0 and 1 stops for good (open)

**Found by** an independent tester of the clients, a model.

**How it showed.** Numbers 1, 2 and 3 were stored, with 2 at QoS 0, and the connection failed. Paho resent 1 and 3, and neither 3 nor any later message was answered. The numbers 1, 2, 3, 2, 4 got `sequence_gap` with no fault.
In a run of random resends, two of six sessions that asked for the user properties in only some packets got `sequence_gap` or no answer behind a resent QoS 2 message. Both continued in their next connection.

**Cause.** `InboundFlow` compares a number with its connection's previous packet. That proves no gap, since any connection can have stored the numbers between them. From reading the code, a QoS 2 resend that is answered from its receipt does not count as a previous packet either.

**Failed attempt.** The comparison was deleted, so that the protocol thread decided from the stored numbers. While a server was absent, a real gap was then acknowledged and never delivered ([namefix-1](namefix-1-skipped-number-acknowledged.md)). That is worse, so it was undone. Exempting only packets with DUP was not built: a resent gap would be held in the same way.

**Test.** `ProducerNumberingTest.resendsMayOmitStoredNumbersButNoNewNumberMaySkip` is expected to fail.
