# operator-7 and retained-6: the retained quota ignored `log set-budget`

## Symptom

Found by independent testers of the operator's tools and of the retained state, both models. After 2 GiB was lowered to 64 MiB, the quota
stayed at 128 MiB. The state filled the log, and deletions were refused.

## Cause

The quota was computed once, from the cluster file.

## Fix

Each check and the status compute it from the present budget.

## Cost

None. A log that the state has filled under 0.2.0 needs a higher budget before the deletions.

## Tests

`RetainedLimitsTest.quotaFollowsTheBudget`.
