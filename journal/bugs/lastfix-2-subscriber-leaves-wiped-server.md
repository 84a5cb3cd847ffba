# lastfix-2: An app that also subscribes is held after it has tried a server with a new disk (open)

**Found by** an independent tester of the last fixes, a model. It is the rest of [failoverfix-4](failoverfix-4-wiped-server-holds-app.md), a regression from the fix of trace-1.

**How it shows.** The app opens a durable subscription while it publishes. All 500 messages were held at the next site until an unrelated crashed server returned.

**Cause.** From reading: the subscription's `UNAVAILABLE` ends the connection before any send is refused, so the client still names that server.

**Not fixed.** A ready server answers `UNAVAILABLE` too, for an incomplete copy. Omitting a server after that answer would bring back [trace-1](trace-1-just-ready-server.md), a release before its hold,
which is worse than this wait. An answer that tells the two apart was not built.

**Test.** `UnansweredFailoverScenarioTest.wipedServerDoesNotHoldAClientThatLeavesBeforeItsRefusal`, an expected failure.
