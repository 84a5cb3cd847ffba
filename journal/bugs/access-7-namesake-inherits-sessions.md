# access-7: A new user inherited a removed namesake's sessions

**Found by** an independent tester of access, a model.

**How it showed.** A server was down while a user was removed and added again. The new user got the old session and durable subscription.

**Cause.** Deletion tested whether the name was absent now, and the two changes cancelled out.

**Fix.** An addition after a removal gives the user a new generation, which is part of the owner of sessions and durable copies. Owners of a lower generation are removed. Users of 0.2.0 and of the file have generation 0.

**Cost.** None. A user who leaves and re-enters only the file while a server is down keeps its generation.

**Test.** `ReloadingAuthenticatorTest.ownerIsRemovedOnlyOnEvidence` and `UserChangesTest.onlyAnAdditionAfterARemovalChangesTheGeneration`.
