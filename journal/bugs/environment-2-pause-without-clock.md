# environment-2: a hold is repeated after a pause that the monotonic clock omits

**Found by** an independent tester of clocks and hosts, a model.

**How it showed.** A suspended server woke and stored a QoS 2 hold from its socket after the client's release, for 46 of 110 sessions.

**Cause.** A write was fenced only if the server noticed its own pause, from a gap in its clock.

**Fix.** [Session quorums](../session-quorums.md) use no clock: the witness's answer contains the later claim.

**Cost.** See [session quorums](../session-quorums.md#cost).

**Test.** `RandomSessionTest`, whose old connections keep writing, and its run with the rule switched off. The simulator cannot stop one server's monotonic clock; the reproduction on real processes does, and passes with 0 of 35.
