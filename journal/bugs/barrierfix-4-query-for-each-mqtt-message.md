# barrierfix-4: An MQTT gateway got 24 messages a second

**Found by** an independent tester of the site barrier, a model.

**How it showed.** One connection alternated between two producer names. It was four times slower than before.

**Cause.** Each change of name opens a session, which took the query round of [ordering-1](ordering-1-outbox-overtakes-cause.md).

**Fix.** A connection remembers its last 1,024 names with a stored message. Its token already follows their checks.

**Test.** `MqttPublishTest.onlyTheFirstSessionOfANameHasAnUnknownPast`.
