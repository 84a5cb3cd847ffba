# backlogfix-4: An acknowledgement covered the later start of a subscription that was created twice

**Found by** an independent tester of the fixes for durable subscriptions, a model.

**How it showed.** Both sides of a split created one name. At the later one, `subscribe --durable` printed nothing and acknowledged its cursor. After the heal the first app got 0 of 100 holds.

**Cause.** An acknowledgement was a prefix, so it covered all that precedes its copy's start. Skipping an unchanged start in the command would not help, since the cursor also passes unmatched messages.

**Fix.** An acknowledgement is a range (`DurableRange`). A copy keeps what its start skipped beside its cursor, and a client repeats that frontier when it acknowledges or resumes. A copy takes a range only if it
needs nothing that the range has skipped. If another creation needs a skipped message, the copy goes back to it, and its client gets `CONFLICT`: it has had later messages, and must not get an earlier one in the same subscription.
Keeping both creations apart was rejected without a trial: the one that no app reads would fill two logs.

**Cost.** Each copy's record and each acknowledgement has a second frontier, and copies have new record tags. After such a merge, acknowledged messages repeat. The first version did that without a split too; see [creationfix-1](creationfix-1-abandoned-creation-rewinds.md) and [creationfix-2](creationfix-2-full-server-creates-again.md). A client of 0.2.0 cannot repeat its start. If it moves to the other creation's server, its acknowledgements count there.

**Test.** `DurableMergeScenarioTest.acknowledgementAfterTheLaterStartSkipsNoEarlierMessage` failed without the fix. `DurableStartScenarioTest` has clients that stay attached, resume, or name a cursor.
