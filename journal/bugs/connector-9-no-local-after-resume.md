# connector-9: No Local echoed a named producer's messages after a reconnect

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A resumed session got the message that it had published under its `producer` name.

**Cause.** The name belonged to the connection.

**Fix.** The session stores its last requested name and the last four ranges of inferred ones. CONNECT's `producer` sets the name at once.

**Cost.** A new field of the stored session, and one write for a connection that uses a name.

**Test.** `MqttResumptionTest.noLocalCoversTheNamedMessagesOfAnEarlierConnection`.
