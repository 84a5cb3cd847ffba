# ordering-2: at a full log, groups listed apps of dead servers

## Symptom

Found by an independent tester of ordering, a model. In a split with full logs, a member's server was killed. 20 s later the view had lost
it and the group had not, and `joinGroup` timed out with no cause.

## Cause

All of `Groups.tick` was skipped without space, although only its publishing needs any.

## Fix

Reports need no space. A join at a full log is accepted within its user's quota, and published when its record fits. Joins leave space for
leaves.

## Failed attempt

Refusing such a join ended the membership of an app that had only reconnected ([logfix-3](logfix-3-rejoin-at-full-log.md)).

## Cost

Apps at other servers do not see the new member until the log has space.

## Tests

`GroupLimitScenarioTest.groupStaysTrueAtFullLog`.
