# history-1: A QoS 2 subscriber got 92 msg/s when QoS levels alternated

**Found by** an independent tester of recorded histories, a model.

**How it showed.** With 250 msg/s each at QoS 1 and 2, a persistent subscriber fell behind without bound, until its messages were trimmed.

**Cause.** Some clients give a QoS 2 message to the app at PUBLISH, and others at PUBREL. So for one order a lower QoS must follow the PUBREL, and the next QoS 2 message must follow that. Each change then costs a round trip and the write of the PUBREC. Storing packet identifiers ahead would remove only one of two writes.

**Fix.** Partial. Up to 16 blocked messages get their identifiers ahead, so a change of QoS or a full Receive Maximum need wait for only one write.

The load of ten moving sessions at 15 messages a second each still left some thousands of messages behind 60 s after its end. None was lost: each step
still took two writes in a row, since a write that was not yet needed was in flight when the last PUBREC arrived. Two kinds now wait for that PUBREC:

- The write for identifiers behind a blocked message. At a Receive Maximum of 1, a QoS 2 message then took 7 ms in place of 11 to 13 ms.
- The write for an earlier PUBREC of the same group, for at most 10 ms.

That load then had no violation on six seeds, two of them with mostly staggered cuts. The reproduction still fails on three busy cores, with 164 and 212 of 300 msg/s. It needs a replicated write within 6.7 ms.

Sending QoS 1 messages at QoS 2 during such waits passed the reproduction, and was undone because MQTT forbids it.

**Why a wait remains.** A client that hands over at PUBREL reorders a lower QoS that precedes the PUBREL, and one that hands over at PUBLISH reorders a later
QoS 2 message that precedes the lower one. So each pair takes a round trip. After PUBREL the client forgets the identifier, so a server that resumes without the
stored PUBREC would deliver twice. So each pair also takes a write, as does each QoS 2 message at a Receive Maximum of 1.

**Cost.** After a reconnect, a message can have DUP at its first transmission, and up to 16 more QoS 0 messages can be lost. A PUBREL can be 10 ms later.

**Test.** `MqttSubscribeTest.eachChangeOfQosInABacklogTakesOneSessionWrite`, `alternatingQosIsNeverRaised` and `MqttResumptionTest.stagedQos1MessageWaitsForTheReleaseOfItsPredecessorAfterAReconnect`.
`QosOrderTest.alternationWithQos0NeedsNoRoundTripForEachMessage` is expected to fail.
