# A repair waited for space that its own subscription pinned

**Fixed.** `bin/simulate --full-logs --seed 910125` at d8fd6109 never converged.

**Cause.** A durable subscription was blocked at a damaged batch while its server merged. It pinned every later delivery, including the reserve. The repair then needed the free space of any other batch, so nothing moved.

**Fix.** The repair of a batch above the history floor may take one segment of the one and a half that are kept for journal records. The subscription then reads on and releases space.
`DurableFullMergeScenarioTest.damagedBatchIsRepairedAlthoughItsSubscriptionPinsTheReserve` fails without it.

## Open

A batch that is larger than a segment and the free space still waits, until an operator raises the budget.
