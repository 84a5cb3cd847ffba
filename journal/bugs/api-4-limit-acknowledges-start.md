# api-4: At its limit, a subscription took a reader's start for an acknowledgement

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A reader started after a recent token and acknowledged nothing. When the backlog passed the limit, 300 messages were skipped with no error.

**Cause.** The fix of app-8 followed the cursor with which a client attached, which may be the app's own start.

**Fix.** A resuming client says whether that cursor is acknowledged.

**Cost.** A client of 0.2.0 cannot say so, and can get app-8's false `LIMIT_EXCEEDED`.

**Test.** `DurableRunbookScenarioTest.limitTakesNoStartForAnAcknowledgement`, which fails without the fix.
