# backlogfix-6: A second gap dropped the spilled messages before the first

**Found by** an independent tester of the fixes for durable subscriptions, a model.

**How it showed.** After the fix of auditfix-1, its script still gave 0 of 100 messages in 3 of 3 runs. The restored server had deleted its spill file.

**Cause.** The copy got two gaps in succession, and dropped its chunks at the second.

**Fix.** It drops them only if a spilled match lies between the two gaps.

**Cost.** None.

**Test.** `DurableRunbookScenarioTest.secondGapKeepsTheMessagesBeforeTheFirstIfNoneLieBetween`, which fails without the fix.
