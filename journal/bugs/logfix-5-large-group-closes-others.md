# logfix-5: one large group closed all other groups

## Symptom

Found by an independent tester of the fixes to the log and the client limits, a model. With 620 members of one group at each of four
servers, a join of an empty group was refused.

## Cause

Members of other servers take the total of the reports past its limit, and no join fitted then.

## Fix

Lists up to 1 KiB are exempt. The limit on the number of memberships bounds them.

## Tests

`GroupLimitScenarioTest.membersAtOtherServersDoNotCloseSmallGroups`.
