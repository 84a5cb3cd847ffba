# latefix-3: An idle MQTT session blocks `log audit` (open)

**Found by** an independent tester of the latest fixes, a model.

**How it showed.** In a quiet cluster whose two other disks were replaced, a connected session with nothing unacknowledged blocked the audit in 3 of 6 runs.

**Cause.** Not confirmed. Its stored cursor may stay behind the baseline that the new disks adopt.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
