# admin-8: A failover to a server with a new disk ended a subscription

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** 4 and 6 of 6 subscribers that were 6 s behind got `CURSOR_TRIMMED`, although another listed server had all their messages.

**Cause.** The history of a new disk begins at a baseline, and the client took the answer of one server as final.

**Fix.** A resumed subscription ends only after as many such answers as the client has servers.

**Cost.** A subscription that is really trimmed moves its client through all its servers first.

**Test.** `SubscribingTest.aResumptionIsTrimmedOnlyAfterEveryServerHasSaidSo`.
