# causal-1: A captured token lacked the first server's hold

**Found by** an independent tester of the core, a model.

**How it showed.** An app called `captureToken` for a release, and its server failed before it answered. The client repeated the request across a split, and that site delivered the release before the hold.

**Cause.** Only the queries of `publish` named a server that had not answered, and a run with a first token has no such query.

**Fix.** The request names the server of the app's call. Any other server answers after the check of [ordering-8](ordering-8-failover-overtakes-cause.md), and the token includes a site barrier if one is needed.

**Cost.** After a failover the call takes a query round, and a server that refuses sends does not answer it.

**Test.** `CrossSiteFailoverTest.releaseFollowsTheDeliveriesOfAServerThatNeverAnswered`, with an outbox.
