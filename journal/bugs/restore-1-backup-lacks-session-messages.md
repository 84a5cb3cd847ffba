# restore-1: A backup lacked the messages of a persistent MQTT session

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A session was offline with 100 messages, the logs turned over, and one disk was replaced. `drain` accepted that server as a backup. After its restore the session got none, and `cursor_trimmed`.

**Cause.** The fix of [admin-1](admin-1-backup-lacks-durable-backlog.md) named other servers only for durable subscriptions. A server with a new disk also lacks the sessions' messages from before its history.

**Fix.** `drain` also names servers that have those. `SessionCoverage` already asked other servers which sessions they lack, and now goes on until it knows a holder of each that is missing here.
While it knows none, `drain` says so and names the session.

**Cost.** A server that lacks a session's messages keeps up to four more small queries a second going. An answer lists about 1,500 sessions, so a server that lacks more can be named for one that it lacks too.

**Test.** `AbsentSessionTest.drainNamesTheHolderOfMessagesThatItsBackupWouldLack`. On real servers, a restore of the two named backups gave 100 of 100.
