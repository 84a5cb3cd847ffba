# orderfix-3: A value that is held for ever held every app that deleted it

**Found by** an independent tester of the fixes for resends, a model.

**How it showed.** A named producer started at a wrong number during a restart, and published a retained value. In the healthy cluster, each app that later deleted the subject was held with all its later messages.

**Cause.** The fix of [retained-8](retained-8-release-misses-held-hold.md) made a deletion wait for any held value of its subject.

**Fix.** While the view lacks at most one server, a predecessor that is not arriving is on no two disks. A deletion then passes that value.

**Cost.** A view outlasts a cut, so a deletion in the first second of a split can leave a held hold in the state, as in 0.2.0.

**Still open.** In a split, a predecessor that never existed looks like one on the other side. A deletion there waits, until the runbook's resend or declared loss.

**Test.** `ResendScenarioTest.deletionInAWholeViewDoesNotWaitForAValueWhoseCauseDoesNotExist`, and the expected failure `deletionInASplit*`.
