# record-4: A resend had no outcome at the retained quota

**Found by** an independent tester of recorded histories, a model.

**How it showed.** An outbox resent a value that it had since deleted. The state was nearly full, so the resend was retried for ever, and the deletions behind it were refused.

**Cause.** The quota was checked before anything knew that the run was a duplicate.

**Fix.** A run that exceeds the quota passes if the server has delivered each of its messages, by id. This covers unnamed producers too.

**Test.** `RetainedLimitsTest.fullStateAcceptsAResend`.
