# creationfix-1: A creation that no client was told of undid acknowledgements

**Found by** an independent tester of the fix of [backlogfix-4](backlogfix-4-acknowledgement-covers-later-start.md), a model.

**How it showed.** An app subscribed once at `latest` while its server was paused, and failed over. When that server resumed, the app ended with `CONFLICT` and got its 100 acknowledged messages again. A crash did the same in 2 of 10 rounds.

**Cause.** The first server executed the abandoned request too, at its stale head. Our fix took that start for a second app's.

**Fix.** A start at the latest message or after a gap is stored as unconfirmed, and is confirmed on disk just before a client is told of it. An unconfirmed copy moves no other copy back, and takes the range of any confirmed one.
Ordering the creations by wall time was rejected without a trial: a wrong clock would skip messages silently. A first attempt placed the second copy before the confirmation, and its further records took a nearly full log past its budget in
`CheckpointGrowthScenarioTest`. An unconfirmed subscription now has one copy, and blocks no retirement.
The script then still failed in 2 of 6 runs. A resumed server that is alone in its view could confirm the start before it has read the end of the connection, so a creation that it cannot publish now waits for half a second of ticks.
The script failed again after that. The client can return to its first server before that has caught up, and its resumption confirmed the abandoned start. A client that names its position now replaces an unconfirmed copy. We did not catch either cause in a trace.

**Cost.** Such a creation takes one more sync and one more record, and half a second at a lone server. With fewer records, the test of [K19](K19-checkpoint-exceeds-budget.md) needs 800 subscriptions to show that bug, in place of 400.

**Test.** `DurableStartScenarioTest.creationThatNoClientWasToldOfUndoesNoAcknowledgement`, which fails without the fix.
