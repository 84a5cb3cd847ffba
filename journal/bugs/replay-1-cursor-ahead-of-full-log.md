# replay-1: A durable subscriber that changed sides in a split stopped the merge (partly fixed)

**Found by** an independent tester of recorded histories, a model.

**How it showed.** With logs of 64 MiB, an app read 40 MB on one side of a split, and failed over to the other, which had stored 35 MB. After the heal all four servers refused sends with `budget_full`, and the app got nothing more.

**Cause.** A reader gets nothing until its server has delivered the whole cursor. The copy pins the log from its first unread message, and so also the merged backlog that the cursor covers. The log filled first, and the client had no reason to move.

**Fix.** A server whose log such a copy has filled ends the waiting attachment with `UNAVAILABLE`. The client reads at the server that has its cursor, and the full copy learns the acknowledgements by its queries. The same script then converged in 16 s.

**Still open.** If the app has acknowledged on both sides, no server with a copy may be able to deliver the joined cursor. The same holds for a client that lists no server of the other side. On real processes, `log set-budget` at each server ended the first case, and the app got every message.
A complete fix must serve a reader before its cursor is delivered, or pin only what the cursor lacks. Neither was tried. Spilling the copy needs space that a full log lacks, and suspending it would lose its messages.

**Cost.** None.

**Test.** `DurableCursorAheadScenarioTest.fullServerThatLacksTheCursorEndsTheAttachmentAndTheMergeCompletes` fails without the fix. `mergeCompletesAfterAcknowledgementsOnBothSides` is expected to fail.
