# storage-6: the scrub never read the open segment

## Symptom

Found by an independent tester of storage, a model. A flipped bit in a 4 MB log under a 1 GiB budget was not found in 75 s.

## Cause

The scrub took only segments that a checkpoint had passed. That left up to 256 MiB unverified for as long as the segment stayed open.

## Fix

It visits every segment, and reads the synced batches of those in the tail.

## Cost

None beyond the scrub's usual rate.

## Tests

`DamageTest.scrubFindsDamageInSegmentsThatNoCheckpointHasPassed` fails without the fix.
