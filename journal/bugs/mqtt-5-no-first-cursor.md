# mqtt-5: A quiet subscriber at "latest" had no cursor

**Found by** an independent tester of MQTT, a model.

**How it showed.** `crew.py board --from latest` skipped 3 of 3 assignments at its first failover.

**Cause.** The server sent `$meridel/cursor` only after a message had passed, so the board subscribed at "latest" again.

**Fix.** A SUBSCRIBE with `progress` is followed by a cursor as soon as the connection is idle.

**Cost.** One packet. `MqttSubscribeTest.lossIsReportedAgainUntilAnAcknowledgedMessageHasIt` now asks for progress in its second SUBSCRIBE, as that packet would precede the second SUBACK.

**Test.** `MqttResumptionTest.subscriberThatAsksForProgressGetsItsFirstCursorAtOnce`.
