# pausefix-3: `set-limit` at a resumed server limited a deleted subscription

**Found by** an independent tester of the fix of [lastfix-1](lastfix-1-resumed-server-creates-again.md), a model.

**How it showed.** A name was deleted and created again while a site was paused. `set-limit` there exited with 0, and the subscription had no limit. For a new name, it said that the name does not exist.

**Cause.** `DurableSubscriptions.setLimit` did not check that the server had caught up.

**Fix.** It has the same check as a deletion, which exempts a server that the subscription has filled. The tester's script then failed 0 of 6 checks.

**Cost.** `set-limit` gets `UNAVAILABLE` at a server that is catching up after a start or a pause.

**Test.** `DurableStartScenarioTest.serverThatHasJustResumedLimitsNoDeletedSubscription`, which fails without the fix.
