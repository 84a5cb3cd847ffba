# K13: A paused server stored a QoS 1 hold after its release

**Found by** the project's own records.

**How it showed.** The client resent a hold at another server and released it. The first server then continued, and stored the hold from its socket.

**Cause.** Nothing fenced a QoS 1 message, and its resend had another id.

**Fix.** In a persistent session, a QoS 1 run waits until a witness confirms the lease. A retained one gets a stored id like a QoS 2 message, and a second write drops that receipt before PUBACK. So a packet that matches a receipt is certainly a resend, and the late copy is a duplicate.

Open: a run that is not retained and was already submitted, and any message of a clean session. Stored ids for all QoS 1 messages would end the first at the cost of QoS 2, which more than halves the highest rate. Closing the old producer by a record cannot work, since servers would deliver the late copy and that record in different orders. A clean session stores nothing that could identify a resend.

**Cost.** A round trip to a witness before each QoS 1 run of a persistent session, and a second write for a retained one. The rates were not measured.

**Test.** `QosOrderTest.persistentSessionStoresNoHoldAfterItsRelease` and `RetainedResendTest.qos1ResendKeepsItsIdOnlyUntilThePuback`. `QosOrderTest.cleanSessionStoresNoHoldAfterItsRelease` is expected to fail.
