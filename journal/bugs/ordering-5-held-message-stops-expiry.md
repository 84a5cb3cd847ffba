# ordering-5 and access-11: one held message stopped all expiry and all checks of numbers

## Symptom

Found by independent testers of ordering and of access, both models. With one message held for good, the logs filled with digests after
900,000 messages of another name. Every producer's reused or skipped numbers were accepted too.

## Cause

`Admission.hasWholeHistory` was false while any side stream was undelivered.

## Fix

It takes a producer. `HeldNames` reads the headers of the held batches, and one blocks only the producers in it. A batch that is not
received blocks all. Refusing tokens that no server knows was rejected, since views are stale and P5 forbids it.

## Cost

Up to 256 synchronous header reads in a call, once for each held batch.

## Tests

`DigestScenarioTest.heldMessageBlocksNoOtherProducersExpiryOrChecks`. The reproduction stores 3,000,000 of 3,000,000.
