# One failed read at a start gave up a spill file

## Symptom

Found by a review of the code for the mistake of storage-7. The file was deleted, and every filtered copy behind the scan got `CURSOR_TRIMMED` for good.

## Cause

`SpillStore.completeRecovery` took a failed read for damage.

## Fix

The file stays, with a journalled frontier that covers its messages, and its index is read again each second. Until then the copies that may need it are
incomplete. Only their acknowledgements release it. New chunks take ids beyond any that it can have.

## Cost

A new journal record.

## Tests

`SpillScenarioTest.spillFileThatIsUnreadableAtAStartIsReadLater` and `missingSpillFileIsAnError`.
