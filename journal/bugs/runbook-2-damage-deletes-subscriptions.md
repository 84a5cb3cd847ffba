# runbook-2: A damaged journal record deleted a user's durable subscriptions

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After a restart with one flipped bit, the subscription of a user from the log was deleted everywhere.

**Cause.** Recovery rolled back the user's addition, and a user that was not yet known counted as removed.

**Fix.** An owner is removed if the log has its removal or a later generation. Mere absence counts only once the server is ready, and never for a generation that it does not know.

**Cost.** A user who leaves only the file keeps its subscriptions until the server has caught up.

**Test.** `ReloadingAuthenticatorTest.ownerIsRemovedOnlyOnEvidence`.
