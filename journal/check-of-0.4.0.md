# Independent check of 0.4.0

A tester, a model that had written none of the product, checked real server processes against the brief and the manual. The servers lost, repeated and misordered no message, and none crashed.
It found two defects of commands, of which one lost a message. Both are fixed. It also found subscriptions that end with `CURSOR_TRIMMED` after two faults in a merge.

The programs of this check are not part of the project. What lasts is in the [audit](#what-the-audit-gained).

## Promises

| Source | Promise | Check |
|---|---|---|
| P1 | An acknowledgement needs two disks. | It names two servers, and neither was down or paused from the send to the outcome. |
| P2, P7 | A stored message reaches every server. | Each complete subscriber has the same set, and each server's delivered and stable counts equal its size. |
| P3, P5 | Causes come first. | No delivery precedes its producer's earlier messages or what its client had received, transitively. |
| [Concepts](../docs/concepts.md) | A message follows what its server had delivered, also across a failover. | Clients with no subscription publish after a subscriber at their server has received a message. |
| P4 | Exactly once. | No subscriber gets a message twice, at any server. Subject and payload have their checksum. |
| P8 | Stability is true. | No message is both sent and reported stable inside one outage or cut. |
| P9 | A full log refuses, and drops nothing. | Logs fill until `budget_full`. No refused message is delivered. |
| [Retention](../docs/retention.md) | A subscriber gets everything, or an error. | Only `CURSOR_TRIMMED` may end one, after a causally closed prefix, and never a durable one. |
| [Retained state](../docs/retained.md) | A release removes its hold. | A value is absent if a retained message of its subject follows it, and present if it follows all others. All servers agree. |
| [Outbox](../docs/outbox.md) | A message is published if and only if its transaction commits, once and in commit order. | A counter in the app's transaction numbers the messages. |
| [MQTT](../docs/mqtt.md) | A persistent session's hold does not follow its release. | A QoS 1 message may repeat, but not after its successor. QoS 2 never repeats. |
| [Groups](../docs/consumer-groups.md), [HTTP](../docs/http.md), [upgrades](../docs/upgrades.md) | Those of the [earlier check](check-of-groups-http-and-upgrades.md#promises) | Its rules and its scripted cases |
| [Changelog](../CHANGELOG.md) | Old data opens whole, and each break has a step. | See the last two parts below. |

P6, P10, P11, P12 and the 10 minutes of P7 at full size were not judged here. The cores were saturated, and the audit covers them.

## Method

Each client writes a line for every send, outcome and delivery, with one system call, so a killed app loses none. The checker computes vector clocks from those lines, and reads no token.
Faults are drawn from a new seed in each run.

| Part | Servers | Load and faults |
|---|---|---|
| Merge | 4, 2 and 2, on a disk, with budgets of 64 MiB and links of 60 Mbit/s | Twice, all sites are isolated until each has a full log. After the heal, each fault waits until the backlog flows: kills of holders, of a receiving site and of all, a pause and a cut. Then a disk is replaced. |
| Power loss | 3, 2 and 2, each on an ext4 image | The same without the replacement. Each kill also drops the unsynced writes. No earlier check of the bulk path had this. |
| Failover | 2 × 3 | 36 Java publishers and 6 MQTT sessions at QoS 2, many of the former with another site second in their list. Kills, pauses, cuts through sites, and pauses 0.1 to 0.3 s after a cut. |
| Late hold | 1 × 4 | A large hold is on a slow link when its server is cut off. The session resends and releases it elsewhere, and the cut heals at once. Then 16 sessions under random faults. |
| Outbox | 2 × 2 | `FileOutbox` with `enqueue` and with `publish`, and two relays each on SQLite and PostgreSQL, with rollbacks. Apps are killed, paused and moved, and PostgreSQL crashes, while servers fail. |
| Clients and groups | 2 × 3 | Two Python, two TypeScript and one plain HTTP client, three groups and an exclusive subscription. Servers and members fail. |
| Upgrade | 4 and 2, with TLS | From 0.3.0 by halves under holds and releases, and finalization with servers down |
| Directories | 2 × 2, with TLS | 0.1.0, 0.2.0 and 0.3.0 are killed with unmerged, named and held messages, the last two with trimmed logs. Their cursors, tokens, durable subscriptions, users and retained values must be exact, and the history again after finalization and a crash. |
| Changelog | | Each command, option, public method of the client, status field and metric that 0.3.0 documents and 0.4.0 lacks must be named. The tester also read the differences between the two manuals. |

## Does it detect violations?

Each run plants a loss, a duplicate and a wrong order in its own record, and where they apply a late hold, a stale and a missing value, and a stale owner of a partition. It fails unless each is reported.

That tests the checker, but not the faults. So the runs were repeated against servers with one mechanism switched off.

| Switched off | Part | Result |
|---|---|---|
| `DEDUPLICATE` | Outbox | 350 repeated messages at one subscriber |
| `DEPEND_ON_CLIENT_TOKEN` | Clients | 15 messages out of order at one subscriber |
| The sync of files | Power loss | Three servers no longer started. |
| `FOLLOW_PREVIOUS_SITE` | Failover | **Not detected at first.** Then 111 and more messages out of order. |
| The fence of the [late hold](bugs/late-hold-of-a-cut-off-server.md) | Late hold | **Not detected at first.** Then 4 late holds in 13 rounds. |

- A client that publishes every 40 ms always has a fresh answer from its server, so its failover needs no barrier. Quiet clients and a pause right after a cut reach the case.
- Random faults never produced a late hold, nor did about 30 directed rounds with a cut under 0.8 s after the hold, nor a long round trip. The frame must have been arriving for over a second, which raises its connection's timeout.

## Results

A whole run of 882ed849 took 475 s on 16 shared cores. All parts passed.

| Part | Seed | Messages | Deliveries | Faults | Remark |
|---|---|---|---|---|---|
| Merge | 564846 | 117,967 | 1,423,824 | 13, of which 8 in mid-merge | Backlogs of 146 and 145 MiB. Two subscriptions ended (finding 3). |
| Power loss | 769392 | 100,947 | 1,105,082 | 12, of which 8 in mid-merge | Backlogs of 122 and 119 MiB |
| Failover | 669709 | 52,355 | 628,260 | 21 | 5,178 outcomes came from another server, and 6,921 messages were held. |
| Late hold | 770995 | 2,276 | 11,540 | 17 | 32 repeats at QoS 1, and none after its successor |
| Outbox | 466733 | 14,755 | 84,535 | 10, and 19 of apps and the database | |
| Clients and groups | 918909 | 5,434 | 59,774 | 9, and 17 of members | 264 assignments |

The scripted parts had 38 conditions for the upgrade, 73 for the directories, 14 for the changelog, and 113 for HTTP, permissions and groups. Of 871 public names of 0.3.0, 30 are gone.

An earlier whole run, of 7fff2d29, failed in one part: a QoS 2 message was delivered twice. The tester's client had created its session during a split, and then resent on the other side, where a new session gets Session Present 0.
MQTT forbids that resend. The sessions now start before the faults, and the client fails if it ever loses one. The manual has the case.

**The check missed a wrong order** that `OutboxTest` found at the same time: an [entry that the relay finds before its enqueue returns](bugs/outbox-entry-found-before-its-server-is-noted.md). Its outbox apps have no causes that pass only through their server.

The last whole run was of 087b1503, which has that fix, and took 380 s. The six parts of the table passed with 283,005 messages, and no subscription ended. Three scripted conditions failed:

| Condition | Cause |
|---|---|
| `--exec` processes each message once | Finding 5 |
| The outcome and the delivery of a message of 0.1.0 compare as `EQUAL` | The old release had stored it twice, and the outcome named the later copy, as the manual allows. The check now compares its deliveries before and after the upgrade. |
| A start at a message's time has that message | Two servers had delivered different copies, 0.6 s apart, as the manual allows. The check now uses one server. |

Those three parts then passed on c74950d9, which has the fix of finding 5. Nobody else has reviewed the two changed conditions.

## Findings

| | Finding | State |
|---|---|---|
| 1 | An [interrupted finalization](bugs/interrupted-finalization.md) still raised the feature level. | Fixed |
| 2 | The changelog had no step for the field `firstToken` of `publish --jsonl`. | Added |
| 3 | Filtered subscribers [end with `CURSOR_TRIMMED`](bugs/trimmed-after-two-faults.md) after a kill and a pause in a merge. | Open |
| 4 | The audit ignored the gap event of a subscriber whose first subscription came after trimming, and reported 2,972 false violations of P5. | Fixed in the recorder |
| 5 | `subscribe --exec` [acknowledged a message](bugs/exec-acknowledged-after-signal.md) whose command was killed together with it. | Fixed |

The tester's own checker once reported 758 wrong orders for the TypeScript client. It had sorted the sends of one millisecond arbitrarily.

## What the audit gained

The recorder now also has a numbered HTTP publisher, an HTTP subscriber and a consumer group, and `bin/audit-local` kills servers right after a heal. None needed a new check:
the group's members commit with a compare-and-set of one cursor, so their commits must look like one subscription.

On 2 × 2 servers with two cuts, two kills and a pause, 55,764 messages passed every check but P6, which had 1,078 ms in one interval. On 3 × 3 servers and the same 4 cores,
the recorder's two socket threads got under 2% of a core each, and its new subscriptions timed out. That run missed most limits of time, and showed finding 4.

## The two checkers stay

`meridel-checker` and `meridel-audit` look like two copies of one thing, and were compared for a merger.

| | `meridel-checker` | The audit's checker |
|---|---|---|
| Users | The simulator, the process tests, the load generator and the benchmarks | `bin/audit` |
| Input | A stamp in each payload, checked on arrival | A file of every send and delivery |
| Memory | A counter for each client, which a billion messages need | 12 GB for 10 million messages |
| Causes | Direct ones that the sender saw | Also transitive ones through unmatched messages, and those through the server |
| Faults | Unknown to it | It judges each interval by the log of faults. |

The first cannot do the second's checks, and the second cannot run at the first's scale. The load generator and the benchmarks already share the stamp and its checker, apart from two benchmarks that compute the expected message instead.
The audit's two fault runners share their log's format. One drives the proxy of a local cluster, and the other a host's routes.

## The run after the last fixes

All 14 parts passed on 49bfb977, in 342 s on 16 cores that the project's tests shared. Later commits change only documents.

## Open

- `QosOrderTest.cutOffServerStoresNoHoldOfAPersistentSessionAfterItsRelease` passed in all 6 cases without the fence, on busy cores. With its wait raised from 0.5 to 1.5 s, 1 of 6 failed. The fix needs a deterministic test.
- Finding 3.
- Give the outbox apps causes that pass only through their server.
- Not run: more than 9 servers, budgets with bulk writes of 32 MiB, damaged files, skewed clocks, a restored outbox, and MQTT subscribers outside the audit.
