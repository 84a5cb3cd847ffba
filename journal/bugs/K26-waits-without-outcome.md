# K26: waits that have no outcome

**Found by** the project's own records.

**How it showed.** The sessions of two servers that fail together wait for their return. A send has no outcome while no second server can store it. One invalid MQTT message blocks its session with no error.

**Fix.** Open. With [session quorums](../session-quorums.md) a blocked session's write now ends its connection with a reason. Each of the three waits can end only by breaking a promise.

**Two servers that fail together.** To the other servers, a crash of the owner and a witness looks like their isolation. An isolated pair must go on serving its sessions (P10), and so can complete QoS 2 exchanges
that only its two disks know of. A takeover elsewhere would deliver those messages again, or store the client's resends under other ids. A takeover by majority would stop isolated pairs instead.

**A send on one disk.** The server may have passed it to a second one whose answer is missing, and that one must then deliver it. "Refused" would be false (P9), and so would "stored" (P1).

**An invalid message.** Its first transmission ends the connection, in MQTT 5 with the reason. A stock client then resends it at each reconnect, and the server has four possible answers.

| Answer | Result |
|---|---|
| PUBACK | The app takes a message for stored that is not (P1). |
| A negative PUBACK | MQTT 3.1.1 has none. Paho reports one of MQTT 5 as success, so the app sends the release of a hold that does not exist. |
| The end of the connection | The client never stays connected, and loses its subscriptions too. MQTT 3.1.1 carries no reason there either. |
| None | The publish does not complete, which a timeout in the app shows. This is what the server does. |

Storing the later messages would deliver a release without its hold (P3), since no packet shows whether the app had learnt of the failure.

**Cost.** None.

**Test.** `SessionQuorumScenarioTest.sessionOfTwoServersThatFailTogetherIsTakenOver` and `sendWhoseOnlyOtherServerFailsGetsAnOutcome` are expected to fail. `UnacceptableMessageTest` has the third behaviour.
