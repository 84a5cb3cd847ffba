# mqtt-2: a live session is discarded after a heal

**Found by** an independent tester of MQTT, a model.

**How it showed.** After a split of 25 s, a session with an expiry of 20 s that had been connected throughout got Session Present 0, and lost 5 of 5 messages.

**Cause.** Another server counted the expiry from the owner's departure from its view.

**Fix.** That rule is gone. A session ends only by a record, which is written after the owner's quorum has shown that nobody resumed it.

**Cost.** A client on the other side of a split is refused until the heal or a Clean Start, however short its expiry. A crashed server's connected sessions do not expire until it returns or is retired.

**Test.** `SessionClockScenarioTest.sessionOutlivesASplitThatIsLongerThanItsExpiry`. The reproduction on real processes passes.
