# deletion-1: A deleted subscription's reader got `CURSOR_TRIMMED`

**Found by** a developer, a model, with a random run of durable subscriptions on real processes.

**How it showed.** Once, a reader of an old backlog got `CURSOR_TRIMMED` instead of `NOT_FOUND` while its subscription was being deleted.

**Cause.** A deletion posts `NOT_FOUND` to the connection's thread, and frees the copy. The reader then found no spill files and queued `CURSOR_TRIMMED`, which a thread that was already emptying that queue sent first.
An exceeded limit had the same race. The first run was not traced, and 4,000 deletions on unchanged servers did not repeat it. A build with a smaller queue and a slower thread did.

**Fix.** The reader of an attachment that has ended reports no trimmed cursor.

**Cost.** None.

**Test.** `SpillScenarioTest.readerOfAnEndedAttachmentReportsNoTrimmedCursor`. Both cases fail without the fix.
