# K17: duplicates at an MQTT subscriber in saturated audits

**Found by** the project's own records.

**How it showed.** Two of nine audits on saturated cores had duplicates. Their records are gone.

**Cause.** Not proven. A paced replay that stopped inside a journal record gave such duplicates, and 0.2.0 fixed that
([mqtt-sessions.md](../mqtt-sessions.md)). A session with two owners, or a paused one that went on, gave them too (mqtt-7, environment-2).

**Fix.** None of its own. [Session quorums](../session-quorums.md) remove the second cause. Nine runs of moving sessions under faults on
saturated cores, each with 22,000 to 131,000 deliveries, had no QoS 2 duplicate. No audit was run for this entry.

**Cost.** None.

**Test.** `SubscriptionsTest.pacerStopsASubscriptionOnlyBetweenRecords`, which fails with the first fix undone, and `RandomSessionTest`.
