# storage-5: a lost segment broke every read from the earliest position

## Symptom

Found by an independent tester of storage, a model. A segment and its index were missing. `subscribe --from earliest` gave 83 of 1,000
messages and then none, with no gap event and a clean status.

## Cause

The start of the history moved one record into the hole, where no subscription can begin.

## Fix

`Journal.skipLostRecords` moves it past the whole hole and logs that. The reader that meets the hole gets `cursor_trimmed`, later ones a gap
event, and `log.historyStartsAfter` shows it.

## Cost

The hole is found by the first reader, and not at the start. The intact history before it is then withdrawn, as before.

## Tests

`ReadErrorScenarioTest.historyBeginsAfterSegmentThatIsLostWithItsIndex` fails without the fix.
