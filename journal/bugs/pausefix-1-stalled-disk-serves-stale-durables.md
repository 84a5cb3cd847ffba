# pausefix-1: A server with a stalled disk used its stale list of durable subscriptions

**Found by** an independent tester of the fix of [lastfix-1](lastfix-1-resumed-server-creates-again.md), a model.

**How it showed.** One disk of three stalled while 80 MB were stored. At that server, a new name was created again and repeated 100 acknowledged messages, a recreated name ended with `NOT_FOUND`, and a deletion did not find its name.

**Cause.** The server left the view and stayed ready, but only a pause of the process started `PauseCatchUp`.

**Fix.** It also starts while the server is ejected with a stalled disk, the condition on which a leader omits it from the view. The tester's script then failed 0 of 8 checks.

**Limits.** A full server does not wait, as after a pause. Neither does one that leaves the view only because it lags. That case was not tested.

**Cost.** Such a server refuses first attachments, deletions and limits while its syncs take over 1 s, and until it has caught up: 5 s after the stall in that run.

**Test.** `DurableStartScenarioTest.serverWithAStalledDiskDoesNotReportANewNameAsMissing`, which fails without the fix.
