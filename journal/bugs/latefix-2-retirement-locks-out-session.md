# latefix-2: A retirement waited for an MQTT client that it locked out

**Found by** an independent tester of the latest fixes, a model. It is a gap in the fix of [admin-9](admin-9-disk-replacement-ends-session.md).

**How it showed.** `roster retire` of the last server with a session's messages asked for the client to catch up. That server refused the client as draining, and the others sent it there. `--dry-run` said "would retire".

**Cause.** `Drain.answer` drained first, and checked the sessions afterwards.

**Fix.** Every answer has the session check. While it fails, the command neither starts nor renews a drain, so `drain --cancel` also works for a server that was drained before. `--dry-run` reports the wait.

**Cost.** One more field in `DrainProgress`. Such a server keeps taking sends while the command waits.

**Test.** `AbsentSessionTest.retirementOfTheLastHolderLetsItsClientCatchUp`.
