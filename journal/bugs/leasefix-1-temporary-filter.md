# leasefix-1: A filter that was added and removed deleted a backlog at the other servers

**Found by** an independent tester of the fixes for MQTT sessions, a model. The fix of [sessionfix-2](sessionfix-2-unsubscribe-pins-everything.md) caused it.

**How it showed.** A pinned session with an unacknowledged message sent SUBSCRIBE and UNSUBSCRIBE for one filter. Only its own server could then continue it.

**Cause.** The other servers first saw the filter among the removed ones, which had no start. They could not extend their pins, and deleted them.

**Fix.** A removed filter keeps its start while an exchange may need it, and one that never had a start is not listed. The same holds for a removed filter that is added again, until its new start is known.

**Cost.** None.

**Test.** `AbsentSessionTest.filterChangesBesideAnUnacknowledgedMessageKeepTheBacklog`.
