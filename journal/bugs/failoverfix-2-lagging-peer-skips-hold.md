# failoverfix-2: A lagging site peer delivered a release before a reachable hold

**Found by** an independent tester of the failover fixes, a model.

**How it showed.** A server stored a hold with another site while its only site peer was paused, and crashed before it answered a client. The peer resumed, took that client's release, and delivered it first.

**Cause.** Only the app's own site was asked, and the hold was still on its way from the other one.

**Fix.** If the own site's answers lack the client's last frontier, all reachable sites are asked once that is delivered.

**Still open.** A site that has the last frontier answers alone, although a later hold's only running holder can be in another site; see [ordering-8](ordering-8-failover-overtakes-cause.md).
Asking all sites at every failover would make each crash wait for the slowest link. That was not built.

**Cost.** Such an app waits for a round over all reachable sites, and during a merge for its end.

**Test.** `UnansweredFailoverScenarioTest.laggingSitePeerAsksTheOtherSitesAfterTheLastFrontier`.
