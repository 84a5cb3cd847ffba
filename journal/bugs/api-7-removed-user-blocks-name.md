# api-7: A removed user's copy at a failed server blocked its name and the retirement

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** `roster retire` was refused for that copy, which stayed listed after `--force`.

**Cause.** Each server deleted only its own copies of a removed user.

**Fix.** A removal in the log marks the copies of all servers as deleted. A user who is only absent from the file may exist elsewhere, so that case still needs `subscriptions delete`.

**Cost.** None.

**Test.** `DurableRunbookScenarioTest.removedUsersCopyAtAFailedServerBlocksNoRetirement`, which fails without the fix.
