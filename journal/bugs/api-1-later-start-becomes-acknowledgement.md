# api-1: The later start of a subscription that was created twice became an acknowledgement

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** Both sides of a split created one name. After the heal, the first app got 0 of 100 holds and all 100 releases, with no error.

**Cause.** A copy joined another's acknowledgement into its own start, and published the result as acknowledged. An app that moved to it also began at that start.

**Fix.** A cursor counts as acknowledged only if an acknowledgement covers the start. A copy whose start is later than another's cursor is replaced by one at that cursor. It gets a new id, since the published progress of the old one would be wrong.

**Cost.** The second app also gets the messages since the first one's cursor. [backlogfix-4](backlogfix-4-acknowledgement-covers-later-start.md) extends this to acknowledgements of the second app.

**Test.** `DurableMergeScenarioTest.laterStartSkipsNoMessage`. Its four cases fail without the fix.
