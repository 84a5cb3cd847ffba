# K21: MQTT wills were lost with their server, and 3.1.1 clients had no notice of a loss

**Found by** the project's own records.

**How it showed.** A will was lost if its server stopped or refused sends. An MQTT 3.1.1 subscriber passed over a declared loss silently. A bridge's invalid QoS 0 message is dropped while later ones pass.

**Cause.** A will lived only in its connection, and had one attempt. MQTT 3.1.1 has no property for a loss.

**Fix.** A will is a session record that only its server keeps, stored before CONNACK. Any later accepted connection of the client identifier ends it, also in a replay of the log. `WillPublisher` publishes it after the connection, at SIGTERM or after a restart, and retries refusals. Its id is fixed at CONNECT, so a crash before its removal adds no copy. A baseline hides claims, so adopting one drops the wills of earlier starts.

A declared loss ends a 3.1.1 session, as trimming does. The bridge's QoS 0 message is still dropped: QoS 0 allows that, and the alternative stops the bridge for good if the message is retained.

**Cost.** Two records for each connection with a will. A stop takes up to 2 s longer, and publishes wills of clients that then reconnect. A 3.1.1 session also loses the messages that were queued behind the loss.

**Test.** `WillTest`, `MqttOwnershipTest.refusedWillIsPublishedOnceTheServerAcceptsSends` and `MqttResumptionTest.declaredLossEndsASessionOfVersion3`.
