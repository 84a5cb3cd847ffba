# What MQTT features mean under the promises

The problem: stock clients must work, but MQTT assumes one broker with one order, and lets that broker
drop messages. Each feature was either given a true meaning or rejected.

| Question | Options | Choice |
|---|---|---|
| Persistent sessions | Reject; replicate through the log; keep on one server | One server, in memory. Rejecting breaks many default client setups. Replicated packet identifiers would have two owners during a split. Session Present tells the truth, and `from` is the portable form. That was wrong, and `mqtt-sessions.md` replaces it. |
| Queue of a disconnected session | Buffer messages; keep its subscription open; keep a cursor | A cursor. An open subscription would count as lagging and slow merges. |
| Retained messages | Last by local order; last by timestamp; reject | Reject. The first differs between servers, and the second lets a clock decide. |
| Wills | Reject; best effort | Best effort. A will is never acknowledged, so it promises nothing. |
| Message over the client's packet limit | Drop, as MQTT says; disconnect | Disconnect. A drop can deliver a release without its hold. |
| QoS of a delivery | The granted QoS; the lower of published and granted | The lower, as MQTT requires. It costs a header of 11 bytes below QoS 2. |
| `sequence` on CONNECT, counted by the server | Allow; reject | Reject. An automatic reconnect repeats CONNECT, so new messages would get old numbers, be acknowledged and be dropped as duplicates. |
| Receive Maximum | Enforce a small one; leave 65,535 | Leave it, and stop reading at a byte limit. |

Three hazards came from reading the specification against the promises, and each has a test:

- A client may hand a QoS 2 message to the app at PUBREL, so a later QoS 0 or 1 message would overtake
  it. A lower QoS now waits until every earlier PUBREL is written.
- A client that returns from another server may reuse a packet identifier that this server still has.
  Treating it as a retransmission would acknowledge and lose it. The content's checksum must match too.
- A session's state must have one thread, but its next connection lands on any event loop. Forwarding
  packets would hide the socket's writability, so the connection is re-registered on the session's loop.

## What the Paho suite found

- `test_offline_message_queueing` got no messages. It sends SUBSCRIBE and DISCONNECT without waiting,
  and the subscription was closed before it had a position, so it resumed at "latest". It now stays
  open until it has one.
- Wrong guess: that every PUBACK could carry `id` and `token`. That is valid MQTT 5, but the suite's
  parser rejects a PUBACK or PUBREC of more than 4 bytes, and even `test_basic` failed. If the
  reference suite does that, other parsers may too, so they are now sent on request.
- `test_unsubscribe` (3.1.1) failed once in three runs, with its acknowledgements missing after 2 s.
  The machine was overloaded by other work, and the server's log shows that the two servers had lost
  each other for 2.5 s at that moment.

## Which of the suite's exclusions the promises force

| Cases | Forced? |
|---|---|
| Retained messages (3) | Yes. Besides having no agreed last message, they would repeat a message at each SUBSCRIBE, and show a release without its hold. |
| Shared subscriptions, expiry, the silent drop (3) | Yes: each lets a client see a release without its hold. |
| Extra user properties (2) | By the interface. Sending them on request would pass both, but a plain `mosquitto_sub` could then never learn a cursor. |
| `$` topics (2) | No, but the specification tells servers to keep clients from using them. |
| Server aliases, Server Keep Alive, a small Receive Maximum, reason code 0x80 (4) | No. They are choices that the specification leaves to a server, and no client depends on them. |
| `test_will_delay` | No: a defect of the suite's parser. |

Topic aliases from the client conflicted with nothing and save bytes on a radio link, so they were added. The suite had
hidden their absence: `test_client_topic_alias` returns early, and passes, when the maximum is 0.

In two runs at a load average of 70 to 130, two and five MQTT 5 cases timed out after the suite's 0.3 s for CONNACK.
They differed between the runs but for one, and each passed in another run. CONNACK waits for a round of progress reports
by design, which took 244 ms at the median of 100 connections, so the suite leaves little margin.

A client may send CONNECT, PUBLISH and DISCONNECT and close at once. None of 20 such messages arrived, because the end
of input closed the channel while CONNACK waited for the component. The channel now stays half open until then.
