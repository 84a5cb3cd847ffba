# sdk-6: No Local echoes messages with the app's own numbers after a crash (open)

**Found by** an independent tester of the clients, a model.

**How it showed.** After a SIGKILL of its server, a session got 1 to 10 of its last 20 messages back, in 6 of 6 rounds. They had the app's own `producer` and `sequence`.

**Cause.** The id of such a message does not name its client. The session's ranges of them reach the log only with its next write, and a QoS 0 or 1 message causes none.

**Fix.** None was built. A write before each such message lowered the publisher's rate a hundredfold in [fencefix-2](fencefix-2-shared-inferred-name.md). Treating the whole name as local would drop other clients' messages, as in [mqtt-15](mqtt-15-no-local-by-name.md), which is worse than an echo.

**Cost.** None.

**Test.** `ProducerNumberingTest.noLocalCoversTheAppsOwnNumbersAfterACrash` is expected to fail. `noLocalCoversTheAppsOwnNumbersAfterAMove` is the same without the crash.
