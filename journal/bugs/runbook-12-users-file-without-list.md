# runbook-12: A users file without a list counted as valid

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** `{"users": null}` deleted the durable subscriptions of all users of the file.

**Cause.** A missing list became an empty one.

**Fix.** The key is required, and commands write an empty list.

**Cost.** A file `{}`, which 0.2.0 wrote after the removal of its last user, needs the key.

**Test.** `ReloadingAuthenticatorTest.fileWithoutAListOfUsersIsInvalid`.
