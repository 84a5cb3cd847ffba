# client-4: one move gave CURSOR_TRIMMED at every server

## Symptom

Found by an independent tester of the client, a model. An app with its own cursor had acknowledged everything, and lost access to 5 new messages.

## Cause

An inherited copy joined the scan's progress into its acknowledged cursor, and the first server followed that. A reader must cover that cursor.

## Fix

Progress only decides where the new copy starts to pin, and closes its gap. The reader already jumps to the scan index, so no new journal record
was needed. A gap now belongs to the copies that existed when it opened, and progress is published only after the cursor that it relies on.

## Cost

None.

## Tests

`SpillScenarioTest.ownCursorStaysValidAtEveryServerAfterAMove`. The reproduction on real processes gets 5 of 5.
