# runbook-11: A removal at a server with a slow clock lost to an earlier password

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After the heal 4 of 4 servers accepted the removed user.

**Cause.** A removal was a value of the password key, and wall clocks order concurrent values.

**Fix.** A removal has its own key, with the user's generation, and overrides every password of that generation.

**Cost.** One entry remains for each removal. A concurrent new password is lost even if it was later.

**Test.** `UserChangesTest.removalWinsOverAConcurrentPasswordWithALaterVersion`.
