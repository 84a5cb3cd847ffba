# K15: An old identical resend was refused

**Found by** the project's own records.

**How it showed.** A resend over 8,192 numbers old got `Refused(sequence_expired)` although it was delivered. `sequence_conflict` could be false just after a cut.

**Cause.** The digest is gone, so the server cannot compare. The conflict rested on a view.

**Fix.** The first is now unknown, like [client-5](client-5-resend-refused.md). The client still stops there, since the content may differ and its successors must not pass. The second needs the answers of [ordering-7](ordering-7-false-sequence-gap.md).

**Test.** `PublishingTest.anExpiredNumberLeavesPossibleResendsUnknown`, `NamedProducerScenarioTest.resendOfAMessageBehindAFreshCutIsNoConflict`.
