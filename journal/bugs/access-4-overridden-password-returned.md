# access-4: Removing a user from the file brought back an earlier password

**Found by** an independent tester of access, a model.

**How it showed.** An administrator from the log was overridden in the file and then removed from it. The first password worked again at 3 of 3 servers.

**Cause.** A change applied whenever the entry's hash, here that of no entry, matched again.

**Fix.** An override is journalled and final. It is also published, so that a wiped or new server, or one that was stopped through both edits, follows it.

**Cost.** One configuration entry for each server and overridden change.

**Test.** `UserChangesTest.overriddenChangeReturnsAtNoServer`.
