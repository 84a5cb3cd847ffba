# rolling-1: A drain was refused just after the previous server had returned to service

**Found by** a run of `bin/test` on two cores.

**How it showed.** `RollingRestartTest` failed once on two cores. In a cluster of three, `drain` said that only one other server could be a custodian.

**Cause.** A server learns from pings that another's drain is cancelled, and judged the command by a state that was older than it. The failed run's logs are gone, so a link that had just failed is not ruled out.

**Fix.** A drain that lacks two custodians waits for as long as a server needs to find its peers, and only then refuses.

**Cost.** A true refusal comes 1.5 s later.

**Test.** `OperationsScenarioTest.drainDirectlyAfterAnotherServersCancellationIsNotRefused` fails without the fix.
