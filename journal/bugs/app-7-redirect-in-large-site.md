# app-7: A durable subscriber timed out before it reached its messages

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** In a site of 20 servers, 3 and 4 of 12 commands timed out. Each server that they tried kept a new copy.

**Cause.** The client stayed 500 ms at each server that declined. A server created its copy before it checked for the history.

**Fix.** The client leaves at once until it has tried all its servers. A server that can only redirect creates no copy.

**Cost.** None.

**Test.** `DurableRunbookScenarioTest.serverThatRedirectsKeepsNoCopy`. No test covers the time that the client takes.
