# simulation-4: A holder's answer omitted a hold that it had not delivered

**Found by** a developer, a model, with seed 90997.

**How it showed.** A server delivered a hold, and failed before it answered a client, which continued at another site. All other servers answered for it, and the release was delivered first.

**Cause.** The rule of [causal-2](causal-2-peer-answers-for-failed-server.md) assumes that the hold's other holder names it. An answer had only deliveries, and the stored batches of sequencers in its own site and view.
In that seed the holder was in another site and view, and had the hold as paced backlog. The answer to a site barrier also omitted a hold in a side stream.

**Fix.** Where other sites answer for a silent server, each server also names its synced prefix of every undelivered stream. The asker waits until each of those streams is delivered that far, or its next batch lacks a predecessor.
It then has all of the silent server's deliveries: the first one that it lacked would be next in its stream, and lack no predecessor. Waiting for the whole prefixes instead would let one held message block every failover.
A log near its limit does not take such a batch, so the header that waits in memory counts too.

**Not changed.** A site that has its app's last frontier still answers alone and with its deliveries; see [ordering-8](ordering-8-failover-overtakes-cause.md).

**Cost.** A failover to another site also waits for the backlog that the answering servers have stored. After 3 s its messages are held behind a site barrier, until the failed server returns or the others form one view.
The queries and their answers each have one more field.

**Test.** `UnansweredFailoverScenarioTest.failoverFollowsAHoldThatItsOtherHolderHasNotDelivered`, seed 90997, and `UndeliveredHolderScenarioTest`. Three of that class's cases fail without the fix, and one without the headers in memory.
The bug was never shown on real processes.
