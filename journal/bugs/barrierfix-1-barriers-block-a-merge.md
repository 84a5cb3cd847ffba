# barrierfix-1: Two sites never admitted each other's barriers

**Found by** an independent tester of the site barrier, a model.

**How it showed.** Held messages had filled both sides of a split. After the heal they stayed held, and sends were refused.

**Cause.** A log near its limit took only deliverable batches. A barrier is deliverable after its answer, which needs it in the log.

**Fix.** Such a log also takes a barrier, which is one small record. Its successors still wait outside.

**Test.** `UnansweredFailoverScenarioTest.fullSitesAnswerEachOthersBarriers`.
