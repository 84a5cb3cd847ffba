# admin-6: After a restore, a durable subscription had no copy

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** Both its servers had been replaced after the backup. It was listed as active, and lost the messages that followed the restore.

**Cause.** As for [admin-2](admin-2-sessions-wait-for-unknown-servers.md): only the copy of a retired server was replaced.

**Fix.** The copy of any server outside the roster is replaced. The first version also removed that copy from the list. The simulator (`--operations`) showed that a new server's record can precede its addition, so that deleted a live copy. Only a retirement removes one.

**Cost.** The copies of such servers stay in the list.

**Test.** `DurableRunbookScenarioTest.copiesOfServersThatTheRosterLacksAreReplaced`.
