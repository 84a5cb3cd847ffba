# ordering-2: at a full log, groups listed apps of dead servers

## Symptom

Found by an independent tester of ordering, a model. In a split with full logs, a member's server was killed. 20 s later the view had lost
it and the group had not, and `joinGroup` timed out with no cause.

## Cause

All of `Groups.tick` was skipped without space, although only its publishing needs any.

## Fix

Reports need no space. A join is refused with `limit_exceeded` and the reason `budget_full` while the space for the records of accepted
members is still left.

## Cost

An app that reconnects at such a server loses its membership, and gets an empty list. It must join again.

## Tests

`GroupLimitScenarioTest.groupStaysTrueAtFullLog`.
