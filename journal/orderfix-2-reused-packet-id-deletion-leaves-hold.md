# orderfix-2: A resent deletion under a reused packet identifier deleted nothing

**Found by** an independent tester of the ordering fixes, a model. It is a regression from the fix of retained-4.

**How it showed.** After a restart of a Paho app, a retained deletion was lost with its connection and resent. It was acknowledged, and the session's own hold stayed.

**Cause.** `RetainedReceipts` keeps no checksums beyond the last 16 receipts. A resend with an older identifier counted as having a first copy, and replaced nothing.

**Fix and cost.** Those of orderfix-1: a QoS 1 resend replaces the client's own values. Both reproductions on real processes and their controls pass.

**Open.** Such a resend still leaves another client's value, which 0.2.0 replaced. Treating it as new would bring back the loss of retained-4 for a client with over 16 unacknowledged retained messages, so it was not tried. A complete fix needs a checksum for every identifier.

**Test.** `RetainedResendTest.resendWithAReusedPacketIdReplacesTheSessionsOwnValue` fails without the fix.
