# app-3: session of retired server

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** An MQTT session that was last at a retired server gets 0x88 while any other server of that site is down.

**Cause.** `WitnessSets.containsQuorum` needs all witnesses in place of the owner, and nothing rewrites the quorums of a drained server's idle sessions.

**Fix.** Open. None has been tried.

**Test.** None yet.
