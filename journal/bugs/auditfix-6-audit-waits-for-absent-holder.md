# auditfix-6: `log audit` waited at every server for an absent holder of a durable subscription

**Found by** an independent tester of the fixes for disks and backups, a model.

**How it showed.** With one of a subscription's two holders down, the audit of a third server never ended, and named neither the subscription nor that holder.

**Cause.** The audit needed `custodyAudited` from every member, and the other holder had the only reachable copy.

**Fix.** The answer names such a subscription apart from the rest. It stops only the audit or the replacement of that server, whose message gives its name.

**Cost.** One more field in a peer frame.

**Test.** `DiskRemovalScenarioTest.auditWaitsForAnAbsentHolderOnlyAtTheOtherHolderAndNamesTheSubscription`.
