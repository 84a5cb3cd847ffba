# barrierfix-2: A release after a failover left its hold in the state

**Found by** an independent tester of the site barrier, a model.

**How it showed.** A server failed before it answered a client, which continued at another site. All servers delivered the hold and then the release, and kept the hold.

**Cause.** What a message replaces is fixed by the next server's frontier, before that server asks the previous site.

**Fix.** The frontier query names the previous server, and is answered after the check. No copy exists yet, so the answer covers no successor. Extending the context at the
server instead would let a delayed copy remove a later hold, as in [K5](K5-late-first-transmission.md).

**Still open.** Behind a site barrier the answer cannot name the hold. The release then removes what the client's [last frontier](ordering-8-failover-overtakes-cause.md) covers, which is about a second old. For a later hold see [K11](K11-release-leaves-hold.md).

**Cost.** None: the same query round comes before the transmission instead of after it.

**Test.** `UnansweredFailoverScenarioTest.failoverToALaggingSiteRemovesTheHold`, `CrossSiteFailoverTest.deletionRemovesAHoldThatTheFailedServerHadReported`. `failoverAcrossASplitRemovesAHoldAfterTheLastFrontier` is an expected failure.
