# mqtt-1: A QoS 2 resend without DUP was stored twice

**Found by** an independent tester of MQTT, a model.

**How it showed.** After a server restart and one failed reconnect, Paho Python gave hold, release, hold.

**Cause.** A restored receipt matched only a packet with DUP. MQTT makes the unreleased identifier decide.

**Fix.** The identifier and the checksum decide.

**Cost.** A client that loses its state between PUBREC and PUBREL, resumes the session, and sends equal content under that identifier is deduplicated, as MQTT specifies.

**Test.** `MqttResumptionTest.qos2RetransmissionWithoutDupKeepsItsId`.
