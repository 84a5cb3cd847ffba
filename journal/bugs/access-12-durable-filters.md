# access-12: the filters of durable subscriptions exhausted the heap

## Symptom

Found by an independent tester of access, a model. About 14,000 subscriptions with 8,000 characters of filters ended a server with 1 GiB.

## Cause

Only their number was limited.

## Fix

`FilterQuota` counts what exceeds 4 KiB of estimated heap for each against 128 MiB. It is for the cluster, since every server lists every copy.

## Cost

A creation can get `LIMIT_EXCEEDED`. Each side of a split can use the quota.

## Tests

`DurableFailureScenarioTest.largeFiltersAreLimitedInBytes`. No server exits in the reproduction on real processes.
