# connector-8: A filter that was added behind skipped its backlog

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A session that was behind added `hold/#`, and got 5 releases without their holds.

**Cause.** The queued deliveries had been selected under the old filters.

**Fix.** If anything is queued when a filter is added, the session reads again from its position. An idle session does not, since its position trails by up to a second.

**Cost.** The queued messages are read twice.

**Test.** `MqttSubscribeTest.filterThatIsAddedBehindStartsAtThePosition`.
