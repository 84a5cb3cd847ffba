# admin-1: A backup lacked the messages of a durable subscription

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** `drain` and `log verify` accepted a backup, after whose restore an app got `CURSOR_TRIMMED` and 0 of 100 unacknowledged messages.

**Cause.** Below the history floor, only the servers with a copy have those messages. The manual called any one directory a backup.

**Fix.** The procedure changed: `drain` names the other servers that the backup needs, and all of them are restored. `drain --cancel` repeats the check, since the floor can move before the server stops. Copying the backlogs to one server was rejected without a trial: together they can exceed its budget.

**Cost.** A backup can take several servers. `log verify` checks one directory, and does not know whether the set is complete.

**Test.** `DurableRunbookScenarioTest.drainNamesTheHolderOfMessagesThatItsBackupWouldLack`.
