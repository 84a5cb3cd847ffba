# auditfix-1: Backups of different times lose a durable backlog (open)

**Found by** an independent tester of the fixes for disks and backups, a model.

**How it showed.** The log turned over between the backups of two servers. After the restore of both, an app got 0 of the 100 messages that the first contained.

**Cause.** The older server adopts a baseline, so its copy gets a gap. A subscription with no complete copy does not serve the messages before its gap.

**Fix.** None in the code, and none was tried. The procedure of [admin-1](admin-1-backup-lacks-durable-backlog.md) now copies the servers together. Serving the messages before a gap would keep the backlog.

**Cost.** Those servers are stopped at the same time.

**Test.** None.
