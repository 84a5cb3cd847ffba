# K11: An acknowledged release left the retained hold

**Found by** the project's own records.

**How it showed.** With no fault, the release of a named producer, and a release after a failover, left another producer's hold in the state.

**Cause.** A possible resend replaced only its own producer's values, since the server's frontier may cover successors of an earlier copy.

**Fix.** A resend replaces its fixed token. For a named producer without one, the server takes its frontier, asks all servers, and delivers what they answer. If at most one is silent and no copy has appeared, the message is new and replaces that frontier. Each run has its own check: one for a whole session would let a stalled server bring back K5.

**Still open.** With two servers out of reach, a copy may be on both. The message then replaces only its own values, since an extra hold is safer than a missing one. A first token or a declared number avoids that.

**Cost.** Such a retained run waits for a query round, and up to 3 s while a server of the view does not answer.

**Test.** `ResendScenarioTest.possibleResend*` and `releaseRemovesTheHoldAlthoughOnlyItsResendIsStored`. `RetainedStateTest` and `RetainedMessageTest` had asserted the bug, and `RetainedScenarioTest` needed a real first transmission.
