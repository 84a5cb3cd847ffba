# app-8: A subscriber that had acknowledged everything exceeded its limit

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** It failed over to a server that was catching up, and got `LIMIT_EXCEEDED` with the advice to delete its subscription.

**Cause.** That copy had an old cursor, and the cursor of a copy with a client was taken as current.

**Fix.** At its limit, a copy first advances to the cursor with which its client attached.

**Cost.** None: what that releases would have been dropped at the limit.

**Test.** `DurableRunbookScenarioTest.limitCountsFromTheCursorWithWhichAClientResumes`.
