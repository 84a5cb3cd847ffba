# ops-1: A restore lost a durable backlog that the backup's history contained

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After the restore of a server without a copy, the app got 0 of 100 messages and `CURSOR_TRIMMED`, while a plain subscriber read all of them there.

**Cause.** The empty servers restored their two copies, which were incomplete. `CopyPlacement` counted them, so the only server with the messages created none.

**Fix.** While a subscription has no complete copy, each server gets a turn, 100 ms after the one before it, and creates a copy if its history suffices (`CopyRescues`). That also covers the loss of both holders' disks.

**Cost.** Such a subscription has a third copy, and more if their records take longer than a turn. With 320 servers, the last turn comes after 32 s.

**Test.** `DurableRunbookScenarioTest.restoredHistoryServesASubscriptionWhoseHoldersAreEmpty`, which fails without the fix.
