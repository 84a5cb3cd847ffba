# orderfix-4: Many held subjects held every deletion

**Found by** an independent tester of the fixes for resends, a model.

**How it showed.** With 70,000 held retained subjects in a split, an unrelated app's deletion was held until the heal.

**Cause.** The fix of [resendfix-4](resendfix-4-held-values-exhaust-heap.md) took the values beyond its list for values of every subject.

**Fix.** Those subjects set bits in a filter of 2 MiB.

**Cost.** An unrelated deletion still waits if it shares a bit, which is 0.6% of them for each 100,000 further subjects.

**Test.** `ResendScenarioTest.deletionDoesNotWaitForManyHeldValuesOfOtherSubjects`.
