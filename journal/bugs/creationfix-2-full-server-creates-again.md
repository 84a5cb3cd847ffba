# creationfix-2: One attachment at a full server undid acknowledgements

**Found by** an independent tester of the fix of [backlogfix-4](backlogfix-4-acknowledgement-covers-later-start.md), a model.

**How it showed.** An app created a subscription at `latest`, and later restarted once at a server whose log was full. When that log had space again, the app ended with `CONFLICT` and got its 100 acknowledged messages again.

**Cause.** A full server delivers nothing, so it lacked the creation's record and created the name again at its stale head.

**Fix.** It answers `UNAVAILABLE` instead, and the client tries its other servers. A server that is cut off still creates the name, since an isolated site must keep working.

**Cost.** While all of a client's servers are full, it cannot create a subscription at `latest`, or at the earliest message of a trimmed log.

**Test.** `DurableStartScenarioTest.fullServerDoesNotCreateANameAgain`, which fails without the fix.
