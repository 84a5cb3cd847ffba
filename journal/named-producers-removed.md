# Servers without named producers

## Problem

A name let one (name, number) have two contents, and let an app resume without its past. Servers reconstructed both facts, from a digest
of every message and from answers of all servers. That state grew with the messages while any server was absent, and caused 18 rows of the
known issues. The Java client now has an outbox. This entry covers the servers and MQTT. Commit c0b7811b has the removed design.

## Stored named batches

A heal after the upgrade can still bring a copy of, or a rival to, any named message. So their rules stay, and their ids select them.

| Option for the old digests | Judgement |
|---|---|
| Drop them at the upgrade, and compare numbers | Loses one of two messages under a number, and a different one on each side |
| Keep the expiry for each name | About 300 lines, and never drops a name's last 8,192 |
| Wait until a new record is stable, then deliver all that is known | The first plan. Minimums and positions travel in different frames, so it rests on timing. |
| **One query round that the whole roster answers, with the stored batches** | Chosen. No server that answers can store another named batch. When all of it is delivered, one mark ends all digests and tombstones. |

What remains is `NamedMarks`, `NamedMessageEnd`, `DigestMarks`, the packed blocks of `MarkBlocks`, `GapTombstones`, `GapStarts` and three
conditions of `ReplacementRule`. New batches never set the gapless flag, and new single-producer side streams have another stripe index, so
none of these rules applies to them. `bin/generate-named-fixture` stored a three-way split with 0.3.0, and that release's own result after
the heal is the expected one. The test passed before the first deletion, and passes now.

## Gaps in a producer's numbers

Delivery must still wait for a producer's previous number, or the mark would drop that message. An MQTT resend cannot prove that its token
covers it, so side streams for one producer remain. Their records for comparisons are gone: the token of the last acknowledgement gives the order.

`sequence_gap` needed answers of all servers, and so was off while one was absent. Now it claims less: the previous number is not here, and the
token lacks nothing that could explain it. That needs no round, and no table of held names.

## MQTT

| Question | Choice |
|---|---|
| Does DUP mark a resend? | No. A stock client sets DUP when it repeats a refused packet, so a restored app's new message would be refused once and then silently dropped. |
| Numbers in a persistent session | Refused at the first message. The library would resend them unmarked at the first failover, and QoS 2 already serves that case. |
| Numbers at QoS 0 | Refused, so that the unacknowledged messages are always a suffix |
| An id that an app makes up | Refused by a checksum over the user. Otherwise "always mark as a resend" would rebuild names. |
| `meridel-token` for clients without `meridel-enable` | Not sent. They are then like MQTT 3.1.1 clients, and a declared loss ends their session, since nothing else can report it. |
| A request of 0.3.0 | Refused where it cannot be an app's own, also in a resend. `producer` with `sequence` alone must pass, so that case loses its removal of duplicates silently. |

`IssuedProducer` has the rules and no MQTT type. An HTTP endpoint has no connection, and so needs another way to tell a used number.

One connection pipelined 100,000 QoS 1 messages of 200 bytes to two new servers, plain ones first. Client and servers shared 3 cores with other
work. The releases alternated, and a subscriber checked every message.

| msg/s | Plain | With the client's numbers |
|---|---|---|
| 0.3.0 | 62,000, 68,000, 75,000 | 31,000, 39,000, 37,000 |
| Issued ids | 102,000, 84,000, 73,000 | 100,000, 82,000, 68,000 |

Numbered messages now share runs. Four more cases of the Paho suite pass, since a plain subscriber gets no properties.

## Found on the way

- The quota assumed that a retained message replaces all values of its subject. Six clones of an outbox stored six values of 7 MiB unchecked.
  Near the quota the node now compares each value with the first token.
- `QosOrderTest` once delivered a late hold after a pause, on overloaded cores. Two races could do that.
  A node that is paused inside a cycle judged the pause by that cycle's time. And `dev pause` returned before all threads had stopped. Both are fixed.
  With a complete stop, 41 pauses of 0.3.0 and 42 of the fixed server had no late hold. So the second is the likelier cause, which is unproven.

## Size

The two commits of the removal (7f2171ed, a20864fa) changed these main sources:

| Today's modules | Added lines | Deleted lines |
|---|---|---|
| protocol, services, core | 468 | 2,227 |
| storage | 84 | 231 |
| server, mqtt | 1,129 | 1,382 |
| wire | 43 | 216 |

So the removal took 1,906 lines, or 3.2%, out of the 58,697 that the first four modules had in 0.3.0. **The core is not smaller for it:** at d8fd6109 they have 71,363, with the range fetch, the bulk path, consumer groups and feature levels.

A later search for what is left found nothing to delete. The seven files that serve names have 523 lines, and stored data needs each, as it does the conditions in other files. The rest is the error for old clients, and the refusal code that servers of 0.3.0 send.

## Earlier bugs

Each script that reproduced one with names or the old properties was ported. Unless a row says otherwise, it ran once and passed. [All scripts](earlier-bug-reproductions.md) ran again later.

| Id | Port | Test in the project |
|---|---|---|
| ordering-1 | A copy of an outbox resends across a split | `OutboxTest`, `OutboxFaultTest` |
| ordering-3 | One outbox, used on both sides | `ProducerGapScenarioTest.successorOfAMessageBehindAFreshCutIsHeld`. The row stays for concurrent copies. |
| ordering-7 | The same, at a fresh cut | The same test |
| ordering-4, -5, -6, storage-2, -3 | Outboxes with 1 to 3 million messages | `SizingScenarioTest.messagesOfAnAbsencePinOnlyCustody`, `NamedMessageEndScenarioTest` |
| access-11 | Numbered MQTT messages, without TLS | `ProducerGapScenarioTest.skippedNumberIsRefusedBesideAMessageThatIsHeldForEver`, `NumberedMessageTest` |
| client-5 | `publish --outbox` without a second server | `OutboxTest.aRefusedMessageIsRetriedUntilItIsStoredOrDiscarded` |
| K11 | An outbox, and an app's own properties | `RetainedMessageTest`, `ResendScenarioTest` |
| K12 | An outbox on each side | `NamedProducerFixtureTest` for stored names |
| retained-2 | The new example | `TrackAuthorityTest` |
| retained-8 | The release has the hold's token. Without it the hold stays, by design. | `ResendScenarioTest.messageReplacesAHeldValueOnlyWithItsToken` |
| retained-11 | Numbered MQTT messages with one first token | `RetainedLimitsTest` |
| mqtt-3, -4, -5, -9, -15 | The new keys | Their earlier tests, with the new keys |
| mqtt-1, -6, -7, -11, -12, -13, -14, environment-2 | Only their reader of the log needed the new keys. A first run of environment-2 ended without a verdict, when its runner was stopped. | Their earlier tests |
| operator-5, -6 | Not run. They resend a name of 0.1.0 after the upgrade, which is now refused. | `NamedMarksTest` for the stored rule, `NativeProtocolTest` |

| Expected failure | Fate |
|---|---|
| simulation-3, orderfix-3, sdk-6, namefix-3 | The same test passes. That of namefix-3 now has the app's own numbers. |
| gaps-1, causal-4, orderfix-5, namefix-1, namefix-5, sdk-4 | Replaced by passing tests with tokens or issued ids |
| retained-8 | Retired: a message replaces exactly its fixed past |
| ordering-6, K12, operator-5, K14, sdk-3 | Retired: they need digests, two contents under a number, clients of 0.1.0, or numbers at QoS 0 |

## Open

- Stored batches keep the fault K12, and an upgraded log keeps its digests until every server is back. A message that is held for ever, named or not, also keeps them.
- A numbered resend that skips a number, and whose token is unreachable, is acknowledged as held and stays so until the gap is declared lost.
- Each held MQTT resend takes a side stream, of which a server holds 1,024. An acknowledgement that the server could verify would let them share one.
- A client of 0.3.0 logs the advice to upgrade, and reports its named message as unknown. A refusal would be false for a resend.
- Tokens on both sides of a stored gap now compare as `CONCURRENT`.
