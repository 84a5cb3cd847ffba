# record-5: A duplicate removed a retained value with no event

**Found by** an independent tester of recorded histories, a model.

**How it showed.** A named producer deleted a hold on one side of a split, and resent that without a token on the other, where the hold stayed. At the heal the first copy removed it there, and a subscriber's copy of the state kept it.

**Cause.** The two copies replace different values, and no subscription shows a duplicate.

**Fix.** The second fix of [K11](K11-release-leaves-hold.md) lets both copies remove a hold from before the split.

**Still open.** Where K11 remains, the copies still differ. Servers agree only if they apply both. An app that has left its site is held until the first copy is delivered, so
this takes one that [looks as if it stayed](ordering-1-outbox-overtakes-cause.md). One side has removed the value and the other has not, so one of them must change at the heal.
Only a new kind of subscription event could report that, and MQTT and clients of 0.2.0 have none. It was not built.
Letting the second copy remove the hold too was built, and [lost a later hold](K11-release-leaves-hold.md).

**Test.** `ResendScenarioTest.duplicateDoesNotChangeTheState`, an expected failure.
