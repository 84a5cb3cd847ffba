# ordering-4: digests from before a restart never expired

## Symptom

Found by an independent tester of ordering, a model. After three absences with restarts, 44 of 64 MB stayed pinned with everything stable,
and the cluster stopped.

## Cause

The samples that started an expiry, and the count that started a merge of all runs, were only in memory.

## Fix

`ExpirableDigests` derives each name's count from its numbering and expiry marks, at a start and whenever either is raised, also by an
adopted baseline. It keeps one entry for each name, where the samples grew by one for each 1,024 messages during an absence. A merge of all
runs that lacked space is retried without a further checkpoint.

A round of expiry also waits for the shared streams now. It had ignored a conflicting message that was on its way in one.

## Cost

Expiry takes one more round of stability.

## Tests

`DigestScenarioTest.digestsFromBeforeRestartExpire`. The reproduction stores 700,000 messages in each absence and 500,000 afterwards.
