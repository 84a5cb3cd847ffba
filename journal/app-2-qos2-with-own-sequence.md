# app-2: QoS 2 messages were stored twice when an app's own numbering broke

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A hold and a release had the app's own `sequence` 1 and 3. After a reconnect, both resends were stored again.

**Cause.** A session stored no receipt for an inferred name, whose id it took to be the same everywhere. Once the name is marked as not counting, it is not.

**Fix.** The session records the receipt once the message is stored, and a later connection only acknowledges its resend.

**Open.** A crash before the session's next write still repeats the packets that were in flight when the numbering broke.

**Cost.** That second PUBREC has no `id` or `token`.

**Test.** `MqttResumptionTest.qos2ResendIsStoredOnceAfterTheAppsOwnNumberingHasBroken` fails without the fix.
