# retained-4: An MQTT resend deleted a later hold

**Found by** an independent tester of retained state, a model. The project's own records had the opposite case as part of K11.

**How it showed.** A QoS 1 release was resent after another producer had granted the track again, and both servers lost that hold. At QoS 2, a resend with no first copy replaced too little (K11).

**Cause.** A QoS 1 resend replaced all that its server had delivered, and a QoS 2 resend only its own values.

**Fix.** A persistent session stores the token that fixes what a retained run replaces, before the run has a copy (`RetainedReceipts`). A resend with a receipt reuses it, and one without is new. Marking every DUP as a resend stops the loss too, but such a release would not even delete its own hold; that remains only after Session Present 0.

A QoS 1 resend keeps no id: it looks like an equal new message under a reused packet identifier, which deduplication would lose. For the same reason such a new message, if only its resend arrives, replaces too little. So may a resend whose identifier lies in the range that summarizes the receipts beyond the last 16.

**Cost.** A retained run of a persistent session waits for the previous run, one query and one session write. Packets that arrive meanwhile join one run. The stored session has a new last field, and one of 0.2.0 opens without it.

**Test.** `RetainedResendTest`.
