# app-2: QoS 2 messages were stored twice when an app's own numbering broke

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A hold and a release had the app's own `sequence` 1 and 3. After a reconnect, both resends were stored again.

**Cause.** A session stored no receipt for an inferred name, whose id it took to be the same everywhere. Once the name is marked as not counting, it is not.

**Fix.** The session records the receipt once the message is stored, and a later connection only acknowledges its resend.

That left a crash before the session's next write. So the session also records an inferred QoS 2 packet before it is stored. Its resend then ignores the marker, and takes the way of
the first transmission to the same id. A packet without such a receipt is new, whatever its content.

**Cost.** That second PUBREC has no `id` or `token`. An inferred QoS 2 message waits for a session write, like any other at QoS 2.

**Test.** `MqttResumptionTest.qos2ResendIsStoredOnceAfterTheAppsOwnNumberingHasBroken` and `qos2ResendKeepsItsIdIfItsServerFailedAsTheNumberingBroke` fail without the fixes.
