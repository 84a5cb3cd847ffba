# simulation-4: A holder's answer omits a hold that it has not delivered

**Found by** a developer, a model, with seed 90997.

**How it shows.** A server delivers a hold, and fails before it answers a client, which continues at another site. All other servers answer for it, and the release is delivered first.

**Cause.** The rule of [causal-2](causal-2-peer-answers-for-failed-server.md) assumes that the hold's other holder names it. An answer has only deliveries, and the stored batches of sequencers in its own site and view.
In that seed the holder was in another site and view, and had the hold as paced backlog.

**Not fixed.** The answers for this check would have to name all stored batches of shared streams, so that a failover in a merge would wait for all backlog. That was not built, so this is no proof.
The client's last frontier limits it to a hold of the last second. The simulator's checker does not exempt it.

**Test.** `ResendScenarioTest.failoverFollowsAHoldThatItsOtherHolderHasNotDelivered`, an expected failure.
