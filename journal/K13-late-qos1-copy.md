# K13: A paused server stored a QoS 1 hold after its release

**Found by** the project's own records.

**How it showed.** The client resent a hold at another server and released it. The first server then continued, and stored the hold from its socket.

**Cause.** Nothing fenced a QoS 1 message, and its resend had another id.

**Fix.** In a persistent session, a QoS 1 run waits until a witness confirms the lease. Stored ids for retained QoS 1 messages were tried and undone: see [mqttfix-1](mqttfix-1-older-value-returned.md).

Open: a run that was already submitted, and any message of a clean session. Closing the old producer by a record cannot work, since servers would deliver the late copy and that record in different orders. A clean session stores nothing that could identify a resend.

**Cost.** A round trip to a witness before each QoS 1 run of a persistent session. One publisher with a window of 20 ran at 129 to 363 msg/s against 527 to 799 before, with the other changes to sessions, in one run on an overloaded machine.

**Test.** `QosOrderTest.persistentSessionStoresNoHoldAfterItsRelease`. `QosOrderTest.cleanSessionStoresNoHoldAfterItsRelease` is expected to fail.

**Why the remainder has no fix.** An isolated pair that has stored the hold must deliver it, and the other side must deliver the resend and the release. Only a
common id could make the first copy a duplicate at the heal. At QoS 1 the resend has the same bytes as that of an equal new message under the reused identifier,
which a common id would lose.
