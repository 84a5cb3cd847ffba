# api-5: A deletion that was on one disk later deleted the name's successor

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A server was killed right after it had confirmed a deletion. The app created the name at another server and got the old backlog. When the first server restarted, the new backlog vanished with no error, in 6 of 6 rounds.

**Cause.** The deletion completed after the local sync. The other servers still had the old subscription, and the restart published its deletion.

**Fix.** That of [api-3](api-3-creation-attaches-to-deleted-subscription.md): a deletion completes once the members of the view have delivered its record. Asking the other copies at each attachment would have fixed only api-3.

**Cost.** That of api-3. A deletion at a server that cannot publish still completes after 3 s, and reaches the others later, like one across a split.

**Test.** The case with a crash of `DurableDeletionScenarioTest.creationAfterACompletedDeletionIsANewSubscription`, which fails without the fix.
