# userfix-1 to userfix-5: Namesakes and the last administrator in a split

**Found by** an independent tester of the fix of [restore-6](restore-6-namesake-changes.md), a model.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| userfix-1 | One side removed and added a user. The other edited its file and then replaced that password. After the heal the replaced one worked again. | The fix of restore-6 compared the edit anew with the earlier addition. | An edit that a change has replaced precedes all changes of later generations. |
| userfix-2 | Secured data directories of builds between 0.2.0 and this one do not open. | The record of a file's edits has a new field. | None. No release has that record. |
| userfix-3 | A new password for an administrator whose removal was suspended had no effect. | The addition kept the removed generation. | It starts a new one. |
| userfix-4 | A split left no administrator. One side promoted a user and removed the other administrator, and the other side removed that user. | Only changes to an administrator record the others. | Every removal and demotion records them, and keeps the user's last right to administer. Only a change on a cycle is suspended, or an old removal could return. |
| userfix-5 | Both sides removed and added one name. The later addition was deleted by the other side's removal, or lost to its earlier addition. | A generation is a counter, which both sides raise. | A generation is the hybrid time of its addition. The owner of sessions and subscriptions stays a counter: with the time there too, a user that both sides add again would lose one side's subscriptions. |

**Cost.** The administrator of userfix-3 is a new user, without the old one's sessions and subscriptions, and so without their unread messages (endfix-2).

**Test.** `UserChangesTest.replacedEditDoesNotReturnWithAnEarlierAdditionOfANamesake` and `keptAdministratorTakesANewPassword`. Its four tests with `runInSplit` cover userfix-4 and userfix-5.
