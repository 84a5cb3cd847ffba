# K26: waits that have no outcome

**Found by** the project's own records.

**How it showed.** The sessions of two servers that fail together wait for their return. A send has no outcome while no second server can store it. One invalid MQTT message blocks its session with no error.

**Cause.** Two failed servers look like an isolated pair, which may be serving those sessions. A send that is on one disk may yet be delivered, so a refusal would be false. MQTT 3.1.1 has no negative acknowledgement, and Paho reports one of MQTT 5 as success.

**Fix.** Open; we know of no complete one. A takeover by majority would stop isolated pairs, and was not built. With [session quorums](session-quorums.md) a blocked session's write now ends its connection with a reason.

**Cost.** None.

**Test.** `SessionQuorumScenarioTest.sessionOfTwoServersThatFailTogetherIsTakenOver` and `sendWhoseOnlyOtherServerFailsGetsAnOutcome` are expected to fail. `UnacceptableMessageTest` has the third behaviour.
