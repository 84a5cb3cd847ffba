# retainedfix-1: A wipe in a split revived a password

**Found by** an independent tester of the fixes for retained state and users, a model.

**How it showed.** After the heal, the server accepted only the password that its file had replaced.

**Cause.** An empty disk followed the other servers' overrides only for a change that it had delivered before its first read of the file.

**Fix.** It also follows them for a change that is older than the file that it read first. That covers a server that is added in a split, and permissions.

**Cost.** As with admin-7, the change applies at that server from its delivery until that of the override.

**Test.** `UserChangesTest.emptyDiskFollowsAnOverrideOfAChangeThatArrivesAfterItsStart`, which fails without the fix.
