# orderfix-3: A value that is held for ever held every app that deleted it

**Found by** an independent tester of the fixes for resends, a model.

**How it showed.** A named producer started at a wrong number during a restart, and published a retained value. In the healthy cluster, each app that later deleted the subject was held with all its later messages.

**Cause.** The fix of [retained-8](retained-8-release-misses-held-hold.md) made a deletion wait for any held value of its subject.

**Fix.** If all servers but one answer a query round without the predecessor, it is on no two disks. A deletion then passes that value, also in a later split. The first fix
went by the view, which outlasts a cut, so a deletion in the first second of a split left a real hold.

**Cost.** A query round for each side stream with held values.

**Still open.** A value is held in a split. In one execution its predecessor is on the other side, so a deletion must follow the value. In the other it does not exist. The
isolated side is the same in both, so the deletion is stored with that dependency. Dropping it after the heal is not safe either: at any time a resend or a declared loss can
still deliver the value, which would then follow its release at some servers. Those two remedies also end the wait.

**Test.** `ResendScenarioTest.deletionInAWholeViewDoesNotWaitForAValueWhoseCauseDoesNotExist`, `releaseFollowsAHeldHoldJustAfterACut`, and `deletionInASplit*`, of which one is an expected failure.
