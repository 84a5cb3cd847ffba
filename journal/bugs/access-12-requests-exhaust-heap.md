# access-12: requests within all limits exhausted the heap

## Symptom

Found by an independent tester of access and limits, a model. A user with no permission crashed a server in 5 s with 4,080 `awaitStable`
calls of 16,000 entries each. So did 641 subscriptions with 100 filters of 64 levels.

## Cause

The limits counted requests and filters, and not their bytes.

## Fix

`RequestBytes` charges every pending request by its frame, and every subscription by its cursor and filters, to one buffer. Each item has an
allowance, which the limits on counts already bound. So a user who exhausts the total takes nothing from ordinary requests.

## Cost

Large tokens and filters of over 4 levels can get `limit_exceeded`. All users share that total.

## Tests

`ClientMemoryTest.largeTokensAreRefusedWhileSmallRequestsPass` and `deepFiltersAreRefusedWhileOrdinaryOnesPass`.
