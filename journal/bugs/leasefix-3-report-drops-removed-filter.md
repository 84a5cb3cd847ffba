# leasefix-3: An UNSUBSCRIBE deleted a pinned session's backlog at all servers

**Found by** an independent tester of the fixes for MQTT sessions, a model. The fix of [sessionfix-2](sessionfix-2-unsubscribe-pins-everything.md) caused it.

**How it showed.** The session removed an idle filter, kept a QoS 1 message unacknowledged for 3 s, and ended with `cursor_trimmed` at its next connection.

**Cause.** A reported cursor replaced the stored exchanges, and with them the removed filter. The pins dropped that filter, and the last write needed it again.

**Fix.** A session reports no cursor while an unacknowledged message may be of a removed filter. After a crash, such a message is therefore resent too.

**Cost.** None.

**Test.** `AbsentSessionTest.filterChangesBesideAnUnacknowledgedMessageKeepTheBacklog`.
