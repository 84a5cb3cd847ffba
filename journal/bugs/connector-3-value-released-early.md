# connector-3: A resumed session released a retained value before earlier messages

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** At QoS 2, Paho gave its app release, hold, release, release.

**Cause.** The exchange of a value is stored as awaiting PUBREL, which the next connection sent at once. Earlier exchanges still needed PUBLISH, PUBREC and a write.

**Fix.** A resent PUBREL waits until all earlier QoS 2 exchanges are released.

**Cost.** None.

**Test.** `RetainedReplayTest.resumedSessionReleasesAValueAfterEarlierMessages`.
