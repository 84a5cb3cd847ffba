# restore-5: The unreachable last holder of an MQTT session was retired

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A session was offline with 100 messages, the logs turned over, and two of three disks were replaced. The third server was stopped, and `roster retire` retired it without `--force`. The session got none of them.

**Cause.** As in [restore-1](restore-1-backup-lacks-session-messages.md), the check covered only durable subscriptions. Only a holder that answered could object.

**Fix.** The command's server refuses if it lacks a session's messages and knows no holder but the unreachable servers. The other two checks of durable copies, the audit and the drain of a retirement, already covered sessions.

**Cost.** It also refuses for a session whose messages no server has, until that session ends. `--force` overrides that.

**Test.** `AbsentSessionTest.unreachableLastHolderIsNotRetired`.
