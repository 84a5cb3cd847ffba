# api-3: A creation after a completed deletion attached to the deleted subscription

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** With no fault, an app deleted a name at one server and created it at another. The new subscription vanished, and 10 of 10 messages were missed. [api-5](api-5-deletion-before-crash-ends-successor.md) has the same cause.

**Cause.** A deletion completed after the local sync, before its record was published.

**Fix.** It completes once the members of the view have delivered the record (`DeletionWaits`). A barrier before each first attachment was rejected without a trial: it would add 0.1 s to every start of an app.

**Cost.** A deletion takes a delivery and a round trip. At a server that cannot publish, or with a member that does not answer, it takes 3 s and then completes.

**Test.** `DurableDeletionScenarioTest.creationAfterACompletedDeletionIsANewSubscription`. Both cases fail without the fix.
