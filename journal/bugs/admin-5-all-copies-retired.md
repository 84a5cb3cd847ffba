# admin-5: One command retired all copies of a durable subscription

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** `roster retire` of three servers in two sites succeeded without `--force`, and the app got 0 of 100 messages.

**Cause.** A holder without a link counted if it was in the view, so the leaving servers of two sites counted each other.

**Fix.** A leaving server opens a link to the other holder, and counts none that leaves with it.

**Cost.** A link for each such holder during a drain.

**Test.** `DurableRunbookScenarioTest.holdersOfTwoSitesAreNotRetiredTogether`.
