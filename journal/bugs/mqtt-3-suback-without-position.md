# mqtt-3: SUBACK was sent before the session had a position

**Found by** an independent tester of MQTT, a model.

**How it showed.** A resumed session with waiting resends subscribed at the latest position, and 10 of 10 messages published after SUBACK never arrived.

**Cause.** `SessionReader` counted rereading as positioned, and resolved "latest" only when the client had taken all resends.

**Fix.** While it rereads, the reader asks the node for its latest cursor. SUBACK and the session write wait for that.

**Cost.** One call to the protocol thread.

**Test.** `MqttResumptionTest.subscriptionAtLatestHasItsPositionWhileResendsWait`.
