# client-2: another subscription ended a limited one at 2% of its limit

## Symptom

Found by an independent tester of the client, a model. 80 KiB were unacknowledged, the limit was 4 MiB, and the app got `LIMIT_EXCEEDED`.

## Cause

A new copy moves the scan back, so old messages are spilled into later chunks. The sum counted every chunk after the first unread one.

## Fix

The sum of the index is only an upper bound, which starts a `SpillCounter`. That reads the chunks, counts each unacknowledged message once, and alone ends a copy.

## Cost

A read of the copy's spill files whenever the bound passes the limit.

## Tests

`SpillScenarioTest.limitCountsOnlyUnacknowledgedMessagesAndEachOnce`. The reproduction on real processes gets 40 of 40.
