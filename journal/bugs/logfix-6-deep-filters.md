# logfix-6: filters of eight levels were refused far below the documented number

## Symptom

Found by an independent tester of the fixes to the log and the client limits, a model. With `cores` 2 they were refused from about 53,600.

## Cause

The fix of access-12 gave large filters one buffer, whatever the heap.

## Fix

They get an eighth of the heap: about 135,000 such filters for each GiB. The count of 320,000 is reached only with enough heap.

## Tests

`ClusterConfigTest.largeFiltersGetAnEighthOfTheHeapWhateverTheCoreCount`, which fails without the fix. `ClientMemoryTest` covers the refusal.
