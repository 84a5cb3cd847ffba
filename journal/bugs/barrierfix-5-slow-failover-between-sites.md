# barrierfix-5: A failover to another site takes over a second

**Found by** an independent tester of the site barrier, a model.

**How it shows.** An app's server is killed, and it continues at another site. In 12 kills its longest delivery took 0.8 to 1.6 s, against at most 0.3 s before. Twice its messages were reported as held.

**Cause.** The query of [ordering-8](ordering-8-failover-overtakes-cause.md) went to one server of the other site, which answered only after the crashed one had left the view. Queries also went through the crashed server, if it was the link to its site.

**Fix.** The check asks each server of that site by itself, and a query avoids a site link that is not responsive.

**Result.** In the tester's script, six kills gave 1,103, 504, 481, 367, 712 and 366 ms, and no message was held. The script's limit is 1 s, so that run failed. A later one passed with 353, 583, 154, 120, 333 and 142 ms, and a failover inside the site then took 153 to 675 ms.
All servers and the client shared 3 cores. The slow kill was not traced.

**Test.** `UnansweredFailoverScenarioTest.failoverToAnotherSiteDoesNotWaitForAViewChange`. `DelayBoundScenarioTest.failoverToAnotherSiteIsPromptWhileAFurtherServerIsAbsent`
is expected to fail: the two silent servers could have acknowledged a hold, so the message is held. The simulator does not show the slow kill; it takes at most 300 ms.
