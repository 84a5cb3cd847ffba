# access-13: concurrent reads of the state reset their connection

## Symptom

Found by an independent tester of access and limits, a model. 200 threads of one client read a state of 600 kB, and about 140 timed out.

## Cause

Each transfer checked the connection when it scheduled a page, so all passed the check before any had written. The connection closes at 32
MiB unsent.

## Fix

It checks before it writes.

## Cost

None.

## Tests

`RetainedLimitsTest.largeSubjectAndConcurrentReadsKeepTheConnection`.
