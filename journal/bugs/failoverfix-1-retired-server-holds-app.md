# failoverfix-1: An app that first tried a retired server was held

**Found by** an independent tester of the failover fixes, a model.

**How it showed.** An app listed a drained, retired server that still ran, and then one of another site. Its messages were held until an unrelated site returned.

**Cause.** Since [causal-6](causal-6-retirement-releases-barrier.md), all servers but one must answer for a retired previous server.

**Fix.** A retired server's frontier says that it is not serving. The next server ignores a previous one that said so, if that is retired and its custody is replaced. The messages follow its last frontier.

**Cost.** A delivery of that server's last second is not followed. It acknowledges nothing by then, unless it had just become ready, and failed and was retired before the client reached another server.

**Test.** `UnansweredFailoverScenarioTest.drainedRetiredServerDoesNotHoldItsClientWhileAnotherSiteIsCutOff`.
