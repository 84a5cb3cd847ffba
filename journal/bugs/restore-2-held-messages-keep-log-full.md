# restore-2, restore-3: A log that held messages had filled stayed full after the heal

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** In a split, a site stored messages after a token of the other site until it got `budget_full`. After the heal all were delivered and stable, and it still refused sends (restore-2).
Traffic from other sites ended that, unless the site had a filtered durable subscription whose app was offline, even one that matched nothing (restore-3).

**Cause.** Two rules measured progress in appended bytes, and the delivery of held batches appends almost none. No checkpoint was due, so no baseline released their custody. And the scan for filtered copies stayed
before all of them.

**Fix.** A checkpoint is also due for delivered bytes. The scan goes to the head a second after it finds more than twice its distance pinned.

**Rejected.** A scan to the head in every full log would spill custody, which is then stored twice, into the reserve. A sample of the delivered bytes fails when one journal record delivers everything. Neither was built.

**Cost.** None measured.

**Test.** `FullLogMergeScenarioTest.logThatHeldMessagesHaveFilledAcceptsSendsAfterTheHeal`. Without the fix, the case with only a restart shows restore-2, and that with only a copy restore-3.
