# namefix-2: New messages behind a resend under a marked name were dropped

**Found by** an independent tester of the MQTT fixes, a model.

**How it showed.** A session sent a retained QoS 1 message and a QoS 2 message with its own `producer` and `sequence`, and its server crashed. Another client sent 3 to 12 under that name and skipped a number. The session resent both messages, and sent an equal 3 to 12. Of 20 acknowledged messages, 10 were delivered.

**Cause.** Since [fencefix-2](fencefix-2-shared-inferred-name.md), a resend that may precede a QoS 2 message keeps its marked name. The marker was read only for the first of a connection's consecutive numbers, so all later ones kept the name too.

**Fix.** The marker is read after the arrival of every such message. If it is delivered, the message is verified like a connection's first. That also fixes [namefix-4](namefix-4-open-connection-ignores-marker.md).

**Cost.** One query to the protocol thread for each group of waiting messages with the app's own numbers. No write.

**Test.** `QosOrderTest.newMessageBehindResendsUnderAMarkedNameIsDelivered` fails without the fix.
