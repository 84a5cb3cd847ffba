# causalfix-4: Nobody answered a barrier for a site of one server

**Found by** an independent tester of the failover fixes, a model.

**How it showed.** That server crashed while another was briefly paused. Its app stayed held after all others were back.

**Cause.** Only the leader of the awaited site could answer for the whole cluster, and that site had none.

**Fix.** Any leader answers if that server is the only absent one.

**Cost.** None.

**Test.** `UnansweredFailoverScenarioTest.otherSiteAnswersABarrierForAnAbsentSiteOfOneServer`.
