# pausefix-2: A pause of a site's only server refused its durable subscribers for a whole merge

**Found by** an independent tester of the fix of [lastfix-1](lastfix-1-resumed-server-creates-again.md), a model. That fix caused it.

**How it showed.** The server was paused for 1 s while it merged 40 MB at 2 Mbit/s. It had served its subscribers during the split, and now accepted none for 40 s.

**Cause.** `PauseCatchUp` ignored every view of one server, since a pause leaves one too. So it waited for the sites of the view before the split.

**Fix.** A server that has served alone for longer than links need to return is a side of a split. After a pause it waits those 3 s, and then only for its current view. The tester's app attached in 4.3 s.

**Cost.** Like any side of a split, that server can repeat what the other side acknowledged ([K18](K18-repeats-after-move.md)).

**Test.** `DurableStartScenarioTest.loneServerThatResumesInAMergeDoesNotWaitForTheBacklog`, which fails without the fix.
