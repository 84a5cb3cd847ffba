# The reproductions of earlier bugs, run on 0.4.0

Each bug that the independent testers of 0.2.0 found has a script on real processes, 105 in all. The scripts are outside the project, and `bugs/` names the project's test for each.
On 0.3.0, 99 passed, two failed, and four no longer reached their trigger.

**Now 98 pass, six are retired, and one fails.** The failure is [history-1](bugs/history-1-alternating-qos.md), as on 0.3.0: a QoS 2 subscriber got 110 of 300 msg/s when QoS levels alternated. None is a regression.

The eight cases about time and operator-8 ran alone on 4 cores, on ba15cbe0 with the fixes of backlogfix-1 and K4. The others ran at d8fd6109, up to three at a time. Each ran once after its port, and without its control.

## Ported

Each port follows the upgrade step of the changelog, and keeps the faults, sizes and timeouts.

| Cases | What changed in the product | Port |
|---|---|---|
| client-3b, -6, -13, environment-7, access-9 | `subscribe --durable` refuses a pipe | `--ack flush`. Without it client-3b and -13 **passed with no message read**, so each result's figure was read too. |
| operator-8 | `/ready` answers 503 until a server can store | It waits for `ready` in the status. The changelog lacked this case, and now has it. |
| mqtt-3, -4, -9 | MQTT keys have a prefix | `meridel-enable` and the new keys |
| mqtt-1, -6, -7, -11 to -15, environment-2 | The same | Only their reader of the log |
| mqtt-5 | The crew example has numbered messages | `--record` |
| access-11 | No named producers | Numbered MQTT messages reuse and skip a number, without TLS |
| retained-11 | The same | Six numbered MQTT messages with one first token |
| ordering-3, -7, K11 | The same | One outbox, used at both servers. Any outcome but stored or held fails ordering-7. |
| ordering-1 | The same | A copy of the outbox, made before the release's removal, resends across the split |
| ordering-4, -5, -6, storage-2, -3 | The same | Outboxes. In ordering-5 an unknown token holds the message, since no outbox skips a number. |
| K12 | The same | An outbox on each side |
| client-5 | The same | `publish --outbox` twice without a second server, and once with it. No resend may be refused. |
| retained-2 | The example has an outbox and no file of holds | All three instances must print the conflict of both trains |
| retained-8 | A message replaces exactly its fixed past | The release has the hold's token. This is weaker, by design. |

## Retired

| Case | Reason | The project's test |
|---|---|---|
| operator-5, -6 | They resend a name of 0.1.0 after the upgrade, which is now refused. Not run. | `NamedMarksTest`, `NamedProducerFixtureTest` |
| storage-8 | The subscription's second copy fills another server, so the set-up never converges. | `DurableBacklogTest.failedReadOfTheScrubDiscardsNothingOfTheOnlyCopy` has the same fault and wait, with the other copy gone. |
| client-8 | Two copies fill two of three servers, so the script's sends are refused. | `DurableBacklogTest.fullServerThatRestartsServesTheWholeBacklog` has the same 88 MiB and restart, with three and four servers. It allows no other server. |
| client-12 | The same | `DurableBacklogTest.limitEndsTheCopiesOnFullServers` has the same limit and 30 s of traffic. It also requires that the server stores a send. |
| ordering-8 | The client sends no copy to a server that has given it no frontier. | `CrossSiteFailoverTest` drops all replies, or only those from the acknowledgement on. |

The last four tests use real processes, and passed at e3ee7729.

## The loads that failed at scale on 0.3.0

One run each at e3ee7729, with servers and load on 4 cores.

| Load | Result | Control |
|---|---|---|
| 500 durable subscribers return together | All 1,000,000 messages after 11 s, and no crash | From the log: 9 s |
| A filtered durable subscription in the merge of three full sides | Converged 14 s after the heal | No subscription: 10 s. Logs at 60%: 12 s. |
| 600,000 small unacknowledged messages | 95 to 109 of 512 MiB pinned, and no refusal | 400,000 messages: 83 to 102 MiB |
| A moved app places and releases holds while a server is down | All 20 later holds stored; the state has 16 KB | Not run |
| Sites are cut off in turn for 4 s | 1,850,556 messages stored, no refusal, 1 of 64 MiB pinned | Not run |
| 10,000 apps restart on the other side of a split | All held and none refused; the merge took 3.6 s | Not run |

The last three use file outboxes in place of names.
