# mqtt-15: No Local dropped the messages of other clients

**Found by** an independent tester of MQTT, a model.

**How it showed.** Two clients carried `producer` and `sequence` as their own data. The one with No Local got 0 of the other's 10 messages.

**Cause.** Every message of the last producer name counted as local, also if the name was only inferred.

**Fix.** A message of an inferred producer is local if its digest equals that of a run in flight, or if this connection stored its number in its stream. Name and number alone are not enough: both sides of a split can use them.

**Cost.** At most 256 ranges a connection. After a reconnect, such a client can get its earlier messages back.

**Test.** `MqttSubscribeTest.noLocalPassesTheMessagesOfAnotherClientWithTheSameOwnProperties`.
