# fencefix-2: A resend under a shared inferred name replaced a later value

**Found by** an independent tester of the last MQTT fixes, a model. Writing its test showed the two cases with QoS 2.

**How it showed.** A persistent session's retained QoS 1 message had the app's own `producer` and `sequence`, and another client replaced the value. The first server crashed, a second session skipped a number under that name, and the resend replaced the later value.
With no crash, such a resend replaced the session's own later QoS 2 value. It also undid a numbered QoS 2 deletion, whichever client had skipped the number.

**Cause.** The receipt of such a message is only in memory until the session's next write, and a resend without one counted as new. It is the rest of leasefix-6. A resend looked for QoS 2 successors only if it was unnamed on arrival, and numbered ones had no receipt.

**Failed attempt.** A write before each such message lowered the publisher's rate from 622 to 6 msg/s.

**Fix.** The log already has that receipt: the digest of the first copy. A QoS 1 resend that finds its name marked asks whether its name, number and content are delivered. If so, it is stored again as a resend, which replaces only its client's values.
The session lists the name as not counting only at the first message that has no copy, when all earlier ones have receipts.

If an unreleased QoS 2 message may follow the copy, the resend keeps its name and is deduplicated, as it would have been before the marker. Doing so for every resend would lose an equal new message of a session that has not yet seen the marker.
A numbered QoS 2 message now has a receipt too.

**Cost.** No write. Each such resend takes one digest, one query and a round trip to a witness, one after another. An equal new message of which only the resend arrives looks the same, so it leaves other clients' values, as in [orderfix-2](orderfix-2-reused-packet-id-deletion-leaves-hold.md).

**Limit.** The resend stands beside the later value, like any QoS 1 resend. From reading the code, it still counts as new if other clients have sent 8,192 further numbers under the name and its digest has expired, or if its first copy and the later value are both delivered only after the query.

**Test.** In `QosOrderTest`, `resendsAfterACrashAndAnotherClientsBrokenNumberingKeepOnlyTheirSuccessors`, `resendAfterAnotherClientsBrokenNumberingKeepsItsQos2Successor` and `resentHoldDoesNotUndoANumberedQos2Deletion` fail without the fix, on server processes.
