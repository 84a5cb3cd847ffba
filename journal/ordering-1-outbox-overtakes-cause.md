# ordering-1: An outbox's resend delivered a release before its hold

**Found by** an independent tester of ordering, a model.

**How it showed.** A restarted named producer resent a release in a split, across the cut and at the server that held the first copy. Both times that site delivered it before the hold.

**Cause.** The new process had no token, and the manual did not ask an outbox to keep one.

**Fix.** `captureToken` and `meridel token` give the past of a message, which the outbox passes with every transmission. Without one, a possible resend depends on the held copies of its numbers. It leaves out a copy behind a number that is not here, because that copy may be waiting for this very run.

**Still open.** Across a cut, a resend without a token cannot be told from a message that the app wrote to its outbox and never transmitted. Holding both would stop every app that restarts in its own isolated site, and every named MQTT send. The reproduction on real processes went from 4 to 2 wrong orders of 8.

**Cost.** An outbox needs one round trip before it writes. The first possible resend of a split reads the headers of the held batches.

**Test.** `ResendScenarioTest.outbox*`, of which one is an expected failure.
