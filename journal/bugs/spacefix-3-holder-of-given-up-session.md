# spacefix-3, spacefix-4: A server that had given a session up counted as its holder

**Found by** an independent tester of the fixes for [restore-1](restore-1-backup-lacks-session-messages.md) and [restore-5](restore-5-unreachable-session-holder-retired.md), a model.

**How it showed.** One server had a larger budget, and only it still had a session's 12 MB. `drain` accepted another as a whole backup (spacefix-3). `log audit` and `roster retire` let the holder go (spacefix-4).

**Cause.** Servers reported only the sessions from before their history as missing, and not those beyond their quota.

**Fix.** They report both. As at a CONNECT, a server that has given a session up awaits no unreachable one for it, so an abandoned client blocks no retirement there.

**endfix-1** (from an independent tester of this fix, a model). For that reason the holder was still retired without `--force` once it was stopped. A server's own quota is no evidence about another's disk, so that retirement is now refused,
in the last check, whose message says that `--force` loses nothing else. One abandoned client therefore makes the retirement of an unreachable server need `--force`. Two cheaper rules were rejected on paper. Comparing budgets is unsound, since a full log
or a budget that was once lower also ends a session. Remembering the last known holder fails after a restart, and for a server that stopped before the quota was reached. The test below ends with this case.

**Cost.** Given-up sessions count towards the 1,500 of an answer. At a server with a new disk, an abandoned session that all others have given up makes the retirement of an unreachable server need `--force`.

**Test.** `AbsentSessionTest.holderOfASessionThatTheOthersHaveGivenUpIsNamedAndNotAudited`.
