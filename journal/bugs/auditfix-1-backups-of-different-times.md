# auditfix-1: Backups of different times lost a durable backlog

**Found by** an independent tester of the fixes for disks and backups, a model.

**How it showed.** The log turned over between the backups of two servers. After the restore of both, an app got 0 of the 100 messages that the first contained.

**Cause.** The older server adopts a baseline, so its copy gets a gap. A subscription with no complete copy did not serve the messages before its gap.

**Fix.** If no server has a complete copy, a reader gets the spilled messages that precede the gap, and then `CURSOR_TRIMMED`. Before a second gap
joins the first, the copy drops its chunks if any follow the first, since a reader could not tell those apart. The messages in the gap were stored
after the older backup, and are in no backup.

An adoption discards the journal, and with it went the backlog of an unfiltered copy and the matches that were not spilled yet. It now waits until the scan has
spilled them (`BacklogFlush`). An unfiltered copy uses the spill files from then until its cursor passes the floor. Postponing the adoption until the app has read them was
rejected without a trial: the server would not be ready, and would block stability meanwhile.

**Cost.** A server with an old disk rewrites its durable backlogs before it catches up. It gives that up if the scan stands for 10 s, as at an unreadable batch or without
space, and the app then gets `CURSOR_TRIMMED` earlier. A copy of 0.1.0 that was never attached since is not spilled.

**Test.** `DurableRunbookScenarioTest.olderBackupServesTheMessagesBeforeItsGap` fails without the fix. So does `olderBackupServesAMatchThatWasNotSpilled` without the flush.
