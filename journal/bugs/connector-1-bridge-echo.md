# connector-1: A bridge got its own retained hold back, and revived it

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A hold was deleted at the broker while its bridge was disconnected. The broker then got hold, release, hold, and sent the hold to Meridel again.

**Cause.** No Local applied to the deletion, but not to the values that the new SUBSCRIBE sent.

**Fix.** No Local withholds values of the client, and values whose topic it has published on since the SUBSCRIBE. The high half of its producer ids now comes from the user and client identifier, so this covers clean sessions too.

**Cost.** None. A deletion that is still on its way when another producer's value is sent crosses it, as between any two brokers.

**Test.** `RetainedReplayTest.noLocalWithholdsOwnValuesAndThoseThatTheClientHasReplaced`.
