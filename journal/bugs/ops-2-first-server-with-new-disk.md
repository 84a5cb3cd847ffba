# ops-2: One server with a new disk ended a new subscription

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** An app that started from its cursor got `CURSOR_TRIMMED` from its first server, although its other servers had the messages.

**Cause.** The fix of admin-8 tried the other servers only for a subscription that was resumed on a new connection.

**Fix.** A client's sole subscription tries each listed server, until it has had an event. At first every subscription did, which caused backlogfix-2.

**Cost.** A start that is trimmed everywhere moves the client's connection once for each further listed server before it fails.

**Test.** `SubscribingTest.aNewSubscriptionContinuesAtAServerThatHasItsMessages`, which fails without the fix.
