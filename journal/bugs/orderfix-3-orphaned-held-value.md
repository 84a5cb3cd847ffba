# orderfix-3: A value that is held for ever held every app that deleted it

**Found by** an independent tester of the fixes for resends, a model.

**How it showed.** A named producer started at a wrong number during a restart, and published a retained value. In the healthy cluster, each app that later deleted the subject was held with all its later messages.

**Cause.** The fix of [retained-8](retained-8-release-misses-held-hold.md) made a deletion wait for any held value of its subject.

**Fix.** If all servers but one answer a query round without the predecessor, it is on no two disks. A deletion then passes that value, also in a later split. The first fix
went by the view, which outlasts a cut, so a deletion in the first second of a split left a real hold.

**Cost.** A query round for each side stream with held values.

**Still open.** A value is held in a split. In one execution its predecessor is on the other side, so a deletion must follow the value. In the other it does not exist. The
isolated side is the same in both, so the deletion is stored with that dependency. A resend of the predecessor or a declared loss ends the wait.

Ending it by itself after the heal would be as safe as the fix above. But the dependency is in the deletion's token and in those of its successors, and no server may pass over a dependency.
It would take a second kind of barrier that stands for the value, and a rule for what the deletion then replaces. That was not built, so this is no proof.

**Test.** `ResendScenarioTest.deletionInAWholeViewDoesNotWaitForAValueWhoseCauseDoesNotExist`, `releaseFollowsAHeldHoldJustAfterACut`, and `deletionInASplit*`, of which one is an expected failure.
