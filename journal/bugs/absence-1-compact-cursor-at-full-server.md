# absence-1: A full server could not use a cursor that had passed its pin

**Found by** `bin/simulate --seed 542 --full-logs`.

**How it showed.** A durable subscription had filled both servers of a site. Its app acknowledged everything at another site, and the two stayed full.

**Cause.** The cursor only implied the pinned messages, through the opening frontier of a stream that the full servers could not receive. A full server asks for cursors, and the answer is expanded for that reason.
But the answer omitted a cursor that the requester already had, and each acknowledgement sends the compact cursor to all copies.

**Fix.** For the query of a full server, the expanded cursor is compared.

**Cost.** One expansion for each such query. Acknowledgements pay nothing.

**Test.** `DurableCursorAheadScenarioTest.fullServerLearnsWhatARemoteCursorImplies` fails without the fix.
