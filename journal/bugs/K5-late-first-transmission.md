# K5: A late first transmission removed a later hold

**Found by** the project's own records.

**How it showed.** A release was delayed on its way to one server, and resent at another. The track was granted again, and the delayed copy then deleted that hold at all servers.

**Cause.** A first transmission replaced all that its server had when it arrived.

**Fix.** It replaces only the token that the client fixed before any copy existed; see [ordering-8](ordering-8-failover-overtakes-cause.md). A client of 0.2.0 sends no such token, and keeps the bug.

**Cost.** A retained run carries its token twice.

**Test.** `ResendScenarioTest.lateFirstTransmissionKeepsALaterHold`.
