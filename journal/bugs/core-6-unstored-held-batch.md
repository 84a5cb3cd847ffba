# core-6 and core-7: a held batch that a server could not store counted as live traffic

## Symptom

Found by an independent tester of the core, a model. With half of the log taken by held messages, one more opened a side stream. At the
servers that were not its custodians, state reads timed out, and admission fell to 231 B/s.

## Cause

A stream learnt its kind only from a batch that was appended. The barrier and the meter of lag waited for it as for a shared stream.

## Fix

A batch that has to wait for space describes its stream too.

## Cost

None.

## Tests

`UnstoredHeldScenarioTest`.
