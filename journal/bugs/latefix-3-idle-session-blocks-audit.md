# latefix-3: An idle MQTT session blocked `log audit`

**Found by** an independent tester of the latest fixes, a model. It is a regression from the fix of [admin-9](admin-9-disk-replacement-ends-session.md).

**How it showed.** In a quiet cluster whose two other disks were replaced, a connected session with nothing unacknowledged blocked the audit in 3 of 6 runs.

**Cause.** A connected session's cursor advances only with messages. The baseline that a new disk adopts also covers the control records after the last message, so that server could not serve the cursor.

**Fix.** When another server reports that it lacks a session's position, the session's connection moves its cursor past those records (`SessionReader.skipControlRecords`).
Doing so unasked would never end, since each report of a cursor is such a record. An absent session still waits for its client.

**Cost.** One probe of the journal for each such report.

**Test.** `AbsentSessionTest.idleConnectedSessionBlocksNoAuditAndContinuesAtANewDisk`.
