# creation-1: An attachment just after the creation created the subscription again

**Found by** an independent tester of the clients, a model.

**How it showed.** With no fault, an app created a subscription at `latest` and at once attached at another site. Three messages between the two reached nobody, in 16 of 20 rounds.

**Cause.** A creation completed before its record was published. The second server started at its own head, and [its acknowledgement covered the earlier start](backlogfix-4-acknowledgement-covers-later-start.md).

**Fix.** With that bug fixed, the app would get `CONFLICT` and then its messages. So that it gets no error either, a creation at `latest` waits like [a deletion](api-3-creation-attaches-to-deleted-subscription.md), until the members of the view have delivered it.

**Cost.** Such a creation takes a delivery and a round trip, and 3 s at a server that cannot publish or with a member that does not answer. Later attachments and other starts do not wait.

**Test.** `DurableStartScenarioTest.completedCreationIsKnownAtTheOtherSite`, which fails without the fix.
