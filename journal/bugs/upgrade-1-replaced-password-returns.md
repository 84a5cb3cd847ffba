# upgrade-1: A password that 0.2.0 had replaced returned at all servers

**Found by** an independent tester of the upgrade, a model.

**How it showed.** A user's permissions differed in one server's users file at its first start with 0.3.0. All three servers then took the replaced password, and refused the current one. It is a regression from the fix of retainedfix-1.

**Cause.** A change of 0.2.0 names only the hash of the whole entry, so it lapsed at that server. The server announced this as an override of the password, which the others followed as an empty disk would.

**Fix.** A lapse is recorded apart from an override. Only a server that first evaluates the change follows it. It ends when a server at which the change applies announces the same password in its file.

If the entry is edited at all servers before any has run 0.3.0, the change lapses, as 0.2.0's manual says. That cannot change: the files and the logs are the same as after an edit under 0.2.0, which has made the log's password invalid. The upgrade steps now say so.

**Cost.** One configuration entry for each server and lapsed change. The differing server takes the file's password until it has that entry.

**Test.** `UserChangesTest.otherPermissionsAtOneUpgradedServerReviveNoReplacedPassword` fails without the fix. `changeThatHadLapsedAtAllServersBeforeTheUpgradeDoesNotReturn` has the other case.
