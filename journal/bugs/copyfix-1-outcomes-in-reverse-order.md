# copyfix-1: The outcomes of two resends compared in reverse order

**Found by** an independent tester of the fix of [trace-2](trace-2-resent-hold-compares-after-release.md), a model. It was a regression of that fix.

**How it showed.** A named producer restarted, and resent a hold and its release. The first copy of the hold was trimmed. The hold's outcome compared as `AFTER` the release's.

**Cause.** The server chose a token for each message alone. The hold kept the position of its resend, and the release got that of its first copy.

**Fix.** The server reports a first copy only if its token implies the client's previous outcome. It tracks that token within a session, and an MQTT connection passes it from one producer's session to the next.
A Java client declares it before the first run of each session, so the rule holds across servers. The client cannot decide this itself, since a token omits the entries that a later stream implies.
The tester's script with a trimmed log now gives `BEFORE`.

**Still open**, as part of trace-2. A new MQTT connection and a new process of a named producer declare no previous outcome. If the last outcome before them was that of a resend,
a first copy in their first outcome can precede it or be concurrent with it. The server cannot know which acknowledgements an MQTT client has received.
Without first copies there, the order would hold, but one lost acknowledgement would again make a hold compare as after its release. That needs less and is worse.

**Cost.** One more frame in version 3 of the client protocol, once for each session. The resends behind one that keeps its own position keep theirs too, which widens trace-2.

**Test.** In `ResendTokenScenarioTest`, `outcomeFollowsTheResendOfAnEarlierSession`, and `outcomeFollowsAnUndeclaredResendOfAnEarlierSession` as an expected failure.
`PublishingTest.declaresTheTokenOfItsLastOutcomeToTheNextServer` and `MqttPublishTest.sessionOfTheNextNameGetsTheTokenOfTheLastAcknowledgement`.
