# backlogfix-2: A trimmed start moved the client's other subscriptions

**Found by** an independent tester of the fixes for durable subscriptions, a model.

**How it showed.** A `subscribe` that got `CURSOR_TRIMMED` ended the client's slow, reading subscription. It also left a copy of the client's durable subscription at every listed server (backlogfix-3).

**Cause.** The fix of ops-2 moved the shared connection through all servers.

**Fix.** Only a client's sole subscription or request tries the other servers at its start.

**Cost.** A further subscription of the same client takes its server's `CURSOR_TRIMMED` as final, as in 0.2.0.

**Test.** `SubscribingTest.aTrimmedStartDoesNotMoveAnotherSubscription`, which fails without the fix.
