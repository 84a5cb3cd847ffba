# connector-15: An app's own `sequence` property made the server drop messages

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** Five connections sent hold, release, hold, release, hold with `producer=dispatch` and `sequence=1`. All were acknowledged, and three delivered.

**Cause.** Only the connection that broke the numbering remembered that, so the next one took an equal message for a resend.

**Fix.** The message that breaks a name is published as number 1 of a second name, derived from the first. Its mark tells every server, through restarts and baselines, and needs no new record. Dropping the inference would also remove the case in which equal content repeats before any break, but apps that follow the manual rely on it for their resends.

**Cost.** One query of the protocol thread when a connection changes to such a name. A QoS 2 message under an inferred name that is in flight while the name breaks can be stored twice if its connection fails just then.

**Test.** `MqttPublishTest.nameThatHasBrokenItsNumberingIsDeduplicatedByNoLaterConnection`.
