# ops-5: An idle subscription blocked `log audit` after a disk replacement

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The audit did not end on an idle cluster, although the app had acknowledged everything.

**Cause.** The new copy's gap closes by the other copy's progress, whose scan trails the head and moves only as the log grows.

**Fix.** The record of an incomplete copy lets the other holders scan to the head and publish their progress.

**Cost.** That scan is early. It still waits at another subscription's unacknowledged message, and the audit then waits until that is acknowledged or spilled.

**Test.** `DurableRunbookScenarioTest.idleCopyBecomesCompleteWithoutTraffic`, which fails without the fix.
