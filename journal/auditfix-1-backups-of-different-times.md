# auditfix-1: Backups of different times lose a durable backlog (partly fixed)

**Found by** an independent tester of the fixes for disks and backups, a model.

**How it showed.** The log turned over between the backups of two servers. After the restore of both, an app got 0 of the 100 messages that the first contained.

**Cause.** The older server adopts a baseline, so its copy gets a gap. A subscription with no complete copy did not serve the messages before its gap.

**Fix.** If no server has a complete copy, a reader gets the spilled messages that precede the gap, and then `CURSOR_TRIMMED`. Before a second gap
joins the first, the copy drops its chunks if any follow the first, since a reader could not tell those apart. The messages in the gap were stored
after the older backup, and are in no backup.

**Open.** An adoption discards the journal, and with it the backlog of an unfiltered copy and the matches that were not spilled yet. Postponing the
adoption until the app has read them was rejected without a trial: the server would not be ready, and would block stability meanwhile. The
procedure of [admin-1](admin-1-backup-lacks-durable-backlog.md) copies the servers together, which leaves no gap.

**Cost.** None.

**Test.** `DurableRunbookScenarioTest.olderBackupServesTheMessagesBeforeItsGap` fails without the fix. `olderBackupServesAMatchThatWasNotSpilled` is expected to fail.
