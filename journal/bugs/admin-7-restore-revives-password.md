# admin-7: After a restore, empty servers accepted a password that the file had replaced

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The restored server accepted only the new password, and the other three only the old one.

**Cause.** A drained server did not announce its override, and an empty disk followed only announcements from before its first read of the file.

**Fix.** A draining server announces too. A disk follows any announcement about a change that preceded its first read.

**Cost.** Until that announcement arrives, those servers have the users of the backup.

**Test.** `UserChangesTest.emptyDiskFollowsAnOverrideThatIsAnnouncedAfterItsStart`.
