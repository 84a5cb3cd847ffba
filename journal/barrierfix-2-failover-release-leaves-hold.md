# barrierfix-2: A release after a failover left its hold in the state

**Found by** an independent tester of the site barrier, a model.

**How it showed.** A server failed before it answered a client, which continued at another site. All servers delivered the hold and then the release, and kept the hold.

**Cause.** What a message replaces is fixed by the next server's frontier, before that server asks the previous site.

**Still open.** Across a split there is [no fix](K11-release-leaves-hold.md). For a reachable site, the server could ask before it gives its frontier. That was not tried.

**Test.** `ResendScenarioTest.failoverToALaggingSiteRemovesTheHold`, an expected failure.
