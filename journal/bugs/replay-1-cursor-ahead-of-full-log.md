# replay-1: A durable subscriber that changed sides in a split stopped the merge (partly fixed)

**Found by** an independent tester of recorded histories, a model.

**How it showed.** With logs of 64 MiB, an app read 40 MB on one side of a split, and failed over to the other, which had stored 35 MB. After the heal all four servers refused sends with `budget_full`, and the app got nothing more.

**Cause.** A reader gets nothing until its server has delivered the whole cursor. The copy pins the log from its first unread message, and so also the merged backlog that the cursor covers. The log filled first, and the client had no reason to move.

**Fix.** A server whose log such a copy has filled ends the waiting attachment with `UNAVAILABLE`. The client reads at the server that has its cursor, and the full copy learns the acknowledgements by its queries. The same script then converged in 16 s.

**Acknowledgements on both sides.** The copies join their cursors at the heal, and then no server may be able to deliver the result. These were compared by reasoning:

| Option | Verdict |
|---|---|
| Pin only what the cursor lacks | The unread messages must then be spilled, which needs space that a full log lacks. A third side's backlog also fills the reserve before the cursor is delivered. |
| Serve every reader before its cursor is delivered | It repeats a message of which the cursor covers an undelivered copy, or that an unknown opening frontier implies. An app that commits its cursor relies on no repeat. |
| **Serve only a client that gave no cursor, and only when its copy has filled the log** | Chosen. Such a client can get repeats across a cut anyway (K18). Only such a client can read on both sides, since one with a cursor waits. |

The reader then starts at the copy's first unacknowledged message, with cursors that this server has delivered.

**Still open.** A client that resumes after a cursor, and lists no server that can deliver it, gets `UNAVAILABLE` until it restarts without a cursor. That includes one that reconnects before its first event.

**Cost.** Repeats, in place of a deadlock.

**Test.** `DurableCursorAheadScenarioTest.fullServerThatLacksTheCursorEndsTheAttachmentAndTheMergeCompletes` fails without the fix. So does `mergeCompletesAfterAcknowledgementsOnBothSides`, with and without a filter.
