# api-2: An acknowledgement advanced a subscription with other filters

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** Both sides of a split gave one name different filters. One app failed over and acknowledged, and the other got 1 of 101 messages, with no error.

**Cause.** Both subscriptions had the same owner and generation, and an acknowledgement named nothing else.

**Fix.** It also has a hash of the filters, and gets `CONFLICT` at a server whose copy has others. A client of 0.2.0 takes the hash of its connection's attachment, and is not checked without one.

**Cost.** Up to 10 bytes in each acknowledgement.

**Test.** `DurableMergeScenarioTest.acknowledgementLeavesASubscriptionWithOtherFilters`, which fails without the check.
