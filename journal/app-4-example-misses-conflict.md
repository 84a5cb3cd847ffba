# app-4: example misses conflict

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** The `TrackAuthority` example reports no conflict that arose and ended while it was stopped.

**Cause.** It decides what an old release replaced from the present state, since a live message does not say so.

**Fix.** Open. None has been tried.

**Test.** None yet.
