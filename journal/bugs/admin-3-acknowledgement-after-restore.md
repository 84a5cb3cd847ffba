# admin-3: An acknowledgement from before a restore made a subscription unreadable

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The restarted app got only `MESSAGE_LOST`, and its copies filled every log.

**Cause.** A copy took any cursor, also one with messages that no server has.

**Fix.** An acknowledgement waits until its server has heard of all messages of the cursor. The first version answered `UNAVAILABLE`, on which a client would have changed servers twice a second until the heal.

**Cost.** An app that has moved across a cut cannot acknowledge there what it read on the other side.

**Test.** `DurableRunbookScenarioTest.acknowledgementOfMessagesThatARestoreHasLostChangesNothing` and `DurableAttachmentTest.acknowledgementOfUnknownMessagesWaitsWithoutEndingTheConnection`.
