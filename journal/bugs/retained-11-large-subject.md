# retained-11: one large subject made the state unreadable

## Symptom

Found by an independent tester of the retained state, a model. With six concurrent values of 8 MiB on one subject, `retained list` and
`retained delete` timed out.

## Cause

A page held a whole subject, and the connection closes at 32 MiB unsent.

## Fix

A subject can span the pages that a client gets.

## Cost

None.

## Tests

`RetainedLimitsTest.largeSubjectAndConcurrentReadsKeepTheConnection`.
