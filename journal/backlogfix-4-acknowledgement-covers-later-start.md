# backlogfix-4: An acknowledgement covers the later start of a subscription that was created twice (open)

**Found by** an independent tester of the fixes for durable subscriptions, a model.

**How it showed.** Both sides of a split created one name. At the later one, `subscribe --durable` printed nothing and acknowledged its cursor. After the heal the first app got 0 of 100 holds.

**Cause.** An acknowledgement is a prefix, so it covers all that precedes its copy's start. Skipping an unchanged start in the command would not help, since the cursor also passes unmatched messages.

**Fix.** None was tried. A copy would have to keep its start beside its cursor, in a new record, and follow another only if it covers that one's start. The other side's acknowledged messages would then repeat.

**Cost.** None.

**Test.** `DurableMergeScenarioTest.acknowledgementAfterTheLaterStartSkipsNoEarlierMessage` is expected to fail.
