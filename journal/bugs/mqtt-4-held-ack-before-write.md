# mqtt-4: a held message's PUBACK precedes the session's write

**Found by** an independent tester of MQTT, a model.

**How it showed.** The server was killed right after the PUBACK of a held hold. The resumed session's release was delivered first.

**Cause.** The write that names the held message was started, and the acknowledgement did not wait for it.

**Fix.** Acknowledgements leave in order, each after its write if it is held and after a witness's answer otherwise.

**Cost.** A held message's PUBACK takes one more replicated write.

**Test.** `MqttOwnershipTest.acknowledgementWaitsUntilTheNextServerWouldKnowTheMessage`. The reproduction on real processes passes.
