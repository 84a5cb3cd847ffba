# api-6: A subscription that preceded its user's entry at other servers had one copy

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** After the loss of that one disk, the backlog was gone.

**Cause.** A server takes over no copy of an unknown user, and did not check again when it learned of the user.

**Fix.** It checks again after each change of the users.

**Cost.** None.

**Test.** `DurableRunbookScenarioTest.secondCopyIsCreatedOnceItsOwnerIsKnown`, which fails without the fix.
