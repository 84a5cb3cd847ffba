# A release overtook its hold, because the relay found it before its enqueue returned

**Symptom.** `OutboxTest` failed once on a machine with a load average of 100. An app enqueued a release while its server was paused, and continued on the other side of a split. The release was stored without being held, and preceded the hold there.

**Cause.** `enqueue` told the relay of the app's server only after its write. A snapshot of the relay in between found the entry, and its frontier query named no previous server. We inferred this from the servers' counters and the code.
The simulator notes the server before the commit, so 10,000 seeds could not show it.

**Fix.** `Outbox.runEnqueue` notes the server before every write of an app.

**Test.** `PublishingTest.entryThatTheRelayFindsDuringItsEnqueueFollowsTheFirstServer` fails with the old order.
