# core-9: state reads fail during a merge inside a site

**Found by** an independent tester of the core, a model.

**How it showed.** `getRetainedState` timed out at a ready server while the two halves of its site merged.

**Cause.** The barrier selected by site, so it waited for the other half's backlog.

**Fix.** A state read asks only the members of the view. `getLastSequence` still waits, since the other half may have stored a higher number.

**Cost.** None.

**Test.** `ComponentBarrierScenarioTest.barrierOfTheViewPassesWhileASiteMergesWithItsOtherHalf`. The reproduction on real processes passes.
