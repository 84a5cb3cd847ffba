# access-14: a user who may not publish filled the log with joins

## Symptom

Found by an independent tester of access and limits, a model. With one of three servers stopped, 21 connections of 4,000 joins made every
send fail with `budget_full`.

## Cause

Joins and leaves had no quota.

## Fix

`JoinQuota` charges a membership to its user from the join until the leave is stable, within a 16th of the budget at each server. Leaves are
released in two generations, so the accounting does not grow during an absence.

## Cost

At the smallest budget, a user has about 14,000 memberships with short names at a server.

## Tests

`GroupLimitScenarioTest.joinsOfOneUserDuringAbsenceLeaveSpaceForOthers`.
