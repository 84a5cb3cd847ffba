# causal-3: No site check for a server that was added in the split

**Found by** an independent tester of the core, a model.

**How it showed.** A server that was added on one side of a split failed before it answered a client. The other side delivered that client's release before the hold.

**Cause.** The check dropped a previous server that the local roster lacked. A leader also took a site that it did not know for a retired one.

**Fix.** An unknown server stands for all sites, and counts as silent. Its site is added as soon as the roster has it. A leader that knows the server in a site which the barrier lacks answers only for the whole cluster.

**Cost.** Such a message waits for every site, and not only for its server's.

**Test.** `UnansweredFailoverScenarioTest.failoverFromAServerThatWasAddedInTheSplitWaits`. No test adds a whole site.
