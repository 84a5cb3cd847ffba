# An independent check of the promises

## Problem

The simulator, its checker and the server were written with one understanding of tokens and disks, so a shared mistake
would pass every test. `meridel-audit` was written from the requirements, the manual and the client's Javadoc alone.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| Source of causality | Tokens, which are under test. Vector clocks in payloads need each publisher to be one chain, which an MQTT client without resends is not, and a filtered subscriber sees too few of them. | A send names a prefix of a recorded subscription, and the checker computes the closure. |
| Record size, with 50 MB for 30 minutes | One event for each delivery: about 65 million | A fixed number of bursts a second, with run-length encoding: 747 KB for 50 s at 900 msg/s |
| Rewinds | Watching a live subscriber, whose cursor hides them | A final replay of each log, and `deliveredCount` |
| Fault times | Exact intervals | Two graphs: surely healthy, for time limits, and possibly connected, for safety |

## Faults found

| Fault | Found by |
|---|---|
| A server started on a copied directory never synced the copied files. Power loss 2 minutes later left an empty manifest. | A restored backup, followed by power loss |
| After a 120 s split that filled 64 MiB budgets, four servers had their reserve pinned, and no common view formed in 600 s. | `bin/audit-local --minutes 8 --rate 300 --log-budget 64MiB --cut-seconds 160 --faults split wipe` |
| A reconnecting subscription repeated the previous view and its change. | `VIEWS`, after power loss |
| zstd-jni unpacks itself at first use, so a temporary directory that filled after the start stopped the server. | Reading, then a test |
| Client sockets could use all file descriptors, and the log's next `open` stopped the server. | The same |
| Epoll reads to the end of a half-closed socket while reading is paused, which dropped 20 of 20 QoS 0 messages sent before CONNACK. | The same |
| Two concurrent syncs of one descriptor share one error report. Secret files had no directory sync. | Reading |
| No TLS `close_notify`; No Local with two producer names; old messages for a filter added late; lenient property checks | Raw MQTT packets and `mosquitto_pub` |

## Wrong guesses

- The first fault log began a kill before `meridel dev kill` had started its JVM, which gave 2,224 false P1 violations on a
  busy machine. The time of each command is now logged as `unknown`.
- Callback times cannot tell deliveries after a wipe from earlier ones: a starved recorder had 70 s of them queued. The first
  message that was *sent* after the wipe can.
- A message can be unrecovered in two views, because a resend is a second copy. The check compares equal tokens only.
- Session Present 1 does not prove that an MQTT session survived. An earlier CONNECT whose CONNACK timed out may have created it.
- A torn segment seemed able to pass as a spare, since only 1 MiB of a spare is searched. Recovery scans all of a sealed
  segment's successor, so it cannot.

## A second review of the checker

The question for each check was how a faulty server could still pass it.

| A server could | Now |
|---|---|
| refuse with `budget_full` and an empty log, which exempted it from P6 and P10 | Some log must be half full within 5 s. |
| report trimmed history, which exempted it from P2 | Some log must have been half full. |
| mark each view as partial, which exempted it from P12 | The server must have had a fault. |
| repeat a durable subscription's messages all through a run in which it was wiped once | The wipe must lie between the two deliveries. |
| never answer an MQTT CONNECT, or never complete `awaitStable` | `SESSIONS` and `COVERAGE` fail. |
| stop advancing stability, since P8 only bounds it from above | P7 compares the final counts. |
| report new messages as stable without a wiped server | That server must have their causal past. |

Three servers on 2 cores passed all 24 checks, each with cases, through a pause, a wipe, a kill and two cuts in 215 s
(worst p99 174 ms). Nine servers with TLS saturated the same cores, and failed only checks that have a time limit.

## A second reading of the code

| Fault | Evidence |
|---|---|
| Once it has received `jdk.tls.keyLimits` (128 GiB), the JDK requests a key update for each record until the answer arrives. BoringSSL closes after 32 requests with no data between them. So a Java subscriber at the railway's peak would lose its connection every 7 minutes. | With the limit at 64 MiB, a replay of 90 MB ended with `TOO_MANY_KEY_UPDATES`. With one request at each 16 MiB, it did not. The client now sends one at each 64 GiB, and a stripe sends an occasional frame. Stock MQTT clients on the JDK still reconnect. |
| Netty's MQTT decoder follows a field's length past the end of its packet. A malformed packet got no answer, and held up to 1 MiB outside the budget. | `fieldThatExceedsItsPacketIsMalformed` timed out. |
| That decoder keeps a large packet's buffer while one byte of the next is in it. | Reading. `PacketSplitter` removes both. |
| Only client and HTTP sockets were limited, so idle sockets at the peer port could use the log's file descriptors. | `idleSocketsAtThePeerPortLeaveFileDescriptorsForTheLog` |
| One user's stalled frames delayed every other user's large frames. | Known. A fixed share for each user would have wasted memory in the usual case of one busy user, so free memory goes to the user that has least. |

Connections between servers never update their keys, and Netty has no call for it; `docs/security.md` says so. No
mismatch was found in recovery after a failed sync, directory syncs, preallocation, or concatenated zstd frames.

A starved run failed P5 for one MQTT 3.1.1 subscription. The recorder was at fault: after a session was lost, the old
HiveMQ client's queued callbacks went into the new subscription's record. For one publisher the old record ended at serial
166, and the new one had 188 to 195 and then 1,696 on. Callbacks of an ended subscription are now ignored.

## Runs on separate machines

| Run | Result |
|---|---|
| 23 minutes, 1,255,886 messages | P6 passed with a worst interval of 744 ms. `MEMBERSHIP` and `GROUPS` failed in one sample, which led to their 3 s allowance. The full disk refused nothing, since segments are preallocated. |
| 32 minutes, with a disk filled in the first seconds | See the runs of 0.1.0 below. Three small fixes from the simulator and one to backlog pacing came after it. |
| 6 minutes with full logs | Also there. We had blamed starved processors for the slow recovery on one machine, but it took 94 s on separate ones too. |

The P6 failure of the second run was not traced. The router's timeout had just been made to grow with recent gaps between
acknowledgements, which is one suspect. The `P10` examples of the third run are MQTT sends, whose refusal is a disconnect, so the check may
not recognize them as `budget_full`. That does not explain its P6 failures.

## A run after the changes to reclaiming

`bin/audit-local --minutes 10 --seed 1469496945` ran once on 32 idle cores, after [those changes](reclaiming-on-slow-disks.md). All 24 checks had cases
and passed, with 544,538 messages and a worst p99 of 354 ms. The previous run had 765 ms on 12 shared cores and with another seed, so the two show no gain.

P1 to P12, views, groups, tokens, sessions and content each still have a check, and the 66 cases of `PlantedViolationTest` pass. The checker's only
change since the previous run computes the half-pinned times once. This run fills no log and damages no batch. It therefore does not exercise
the changes to trimming, file reuse, repair or released backlog, which rest on the simulator and the other tests.

## Runs that the manual of 0.1.0 reported

The results are from one run of 32 minutes with 1,743,877 messages. Nine servers at three sites, 40 to 80 ms apart, each had a virtual
machine of 2 cores, and three more machines recorded. The cluster came from `meridel init`, with TLS and default settings. No log was trimmed.
The run predates the present rules for full logs, backlog routes and substitute gateways, and its allowance for views was 3 s.

The faults spanned 30 minutes, with pauses between them: 14 cuts, 5 flapping or one-way links, 11 kills, 11 power losses (9 at once), 4 pauses,
2 wipes, 2 full and 3 slow disks, and 2 clock jumps. A starting server is exempt from time limits until it is ready, which took up to 42 s.

P6 covered 79% of the deliveries from publishers that use one server, and its median interval had a p99 of 110 ms. **It failed in one
interval at four servers**, with up to 1,117 ms. A split had put one server with another site, 13 s after its own site's restart.

**With the present routing rules, all checks passed** in one run of `bin/audit-local --minutes 10` (seed 1469496945, fsync on, TLS off):
544,538 messages under 7 cuts, 3 flapping or one-way links, 8 kills, 2 pauses and 4 wipes or restored backups. P6 covered 62% of the deliveries,
with a p99 of 80 ms in the median interval and 354 ms in the worst. The machine had 32 cores and no other load. No log reached its budget.

**With full logs, all checks passed,** except that `P11` had no cases. The same 12 machines ran 536,806 messages with `logBudget=64MiB`,
`--rate 200 --prompt-acknowledgements` and a split of 120 s. The worst p99 was 913 ms, and the merge took 31 s. Sends were refused until
17 to 27 s after the heal. That run was checked with [wider exemptions](fault-test-review.md), which needed only some log to be half full.

## Checks for the client interfaces

Reused producer names, detached durable subscribers and moving MQTT sessions became ordinary publishers and subscribers, so the existing checks of loss,
duplicates and order apply to them. Seven new checks cover the rest. Durable subscribers reattach with `startAtLatest`, since with `earliest` a forgotten
subscription looks like a permitted repeat. Moving sessions use a minimal client, which keeps its session state while the old connection stays open.
Retirement runs after the load, because the other checks assume a fixed roster. A restart no longer excuses a lost MQTT session. A refused CONNECT is now
retried and judged by `MQTT_RESUME`, since a lone server now refuses persistent sessions.

Each run took 4 minutes on shared cores, without TLS, disk faults or clock jumps. All predate the last changes to admission and membership of 0.2.0.

| Seed | Clients | Result |
|---|---|---|
| 943929825 | Old | `SESSIONS` failed on refused CONNECTs, whose code was 0x05 instead of the documented 0x03. `P7` failed on a last status with `heldCount` 1, 22 s after the last message. We suspect a control record, and did not trace it. |
| 1039024128 | New; `--faults process split wipe` | Passed, with 263,453 messages and a worst p99 of 715 ms. `P11` had no cases. |
| 1783086593 | New; `--log-budget 128MiB` | Passed, with 267,453 messages, nine trimmed logs and a worst p99 of 345 ms. |

The following runs came after those changes. The others than the first took 5 minutes with `--cut-seconds 15 --log-budget 128MiB`.

| Seed | Cores | Result |
|---|---|---|
| 1783086593 | Shared | With `heldCount` counting only application messages, all 31 checks passed, on 270,302 messages. A simulation showed that session records wait in the held queues, which the count had included. |
| 1325008311 | Shared, then 12 of its own | `P6` failed in 1 of 246 intervals, with 1,013 ms. The same code and seed passed on cores of its own, with 333,523 messages and a worst p99 of 404 ms. The first run's records were not kept, so starved processors are the likely cause and not a proven one. |
| 943929825 | 12 of its own | The worst p99 was 381 ms. `SESSIONS` failed for one CONNECT that arrived as a split healed, during a merge of 5.7 s with full logs. The recorder was at fault: its HiveMQ clients waited 5 s for CONNACK, and a server refuses a session that it cannot resume after exactly 5 s. They now wait 7 s, like its other MQTT client. |
| 943929825 | 12 of its own, while the other 20 had a load of 150 | `P6` failed in 8 of 226 intervals, with up to 1,899 ms, and the examples are all from the first 20 s. The view had lost members before any fault, and the fault command took 4 s instead of 2.5 s. The cores share their disk with the others, so they are not quiet enough for `P6`. |
| 943929825 | 12 of its own, on later code | All 31 checks passed, with 333,667 messages and a worst p99 of 429 ms. |

Nine runs of 5 minutes on virtual machines of 8 cores, each with all nine servers and the recorder, failed `P6`, with up to 17 s in the three whose summaries we read. Most also failed other checks with time limits.
One had [a gap](durable-subscriptions.md#a-subscription-that-is-deleted-and-created-again). Two failed `P4_ONCE` for an MQTT subscriber, which was not traced.

Another run of 5 minutes with seed 1325008311 failed `P7` alone: two servers' last status had `heldCount` 1, although all messages were stable.

## Retained state, held producers, overload and the roster

| Question | Rejected | Chosen |
|---|---|---|
| Which messages a retained state covers | Its cursor, which is under test | Each writer's first live message ends that writer's prefix. A value must be gone if a covered write had seen it, and present if none can have. |
| Thousands of held producers | As many open connections | Each connects, sends once and closes, up to 300 for each server and split |
| Overload | More small messages, which the checker must all hold | Messages of 64 KiB that no filter matches, so that recorders do not saturate first |
| Roster changes under load | A changing roster in every check | A server without a record, which the comparisons of views omit |
| Trimmed subscribers | Any trimmed log excused them | One that stays at its server must lag by half of the unpinned budget. The estimate uses payload bytes, about twice the stored ones. |

None of the three exemptions for full logs could go: the manual still describes each behaviour. That of a healed link is wide. In the run below, one
server with a small budget exempted four heals for the whole cluster.

### The run on separate machines

`docs/verification.md` has the result, for commit 7a3edec4. Its first check differed in these respects:

| First result | Cause | Change |
|---|---|---|
| No result in 400 s | `STATE` compared each read with every earlier write | Only each writer's last write to a subject can be missing |
| `STATE` failed 670 times | 659 reads lacked messages of connected servers outside the view, which the manual does not promise. The other 11 requests failed. | `STATE_AGE` takes the view, and is separate from the content |
| `TAKEOVER` failed 8 times | Six old connections were to a server that lost power, which sends an idle client nothing | Exempt after a power loss, but not after a kill |

- The budget was to fall to 1 GiB everywhere, so that the long split would fill the logs. The change came during a split, and eight servers
  refused it with 1.1 to 1.2 GB pinned. No send was refused as `budget_full`.
- Earlier runs had 1,000 msg/s, at which merges fit into the 10 s of recovery. At 5,300 msg/s, servers delivered only 3,000 to 12,000 msg/s for most
  of the long merge, with up to 190,000 messages held. Pacing by the slow subscribers is a guess; the records lack the reason for holding.
- The QoS 2 sessions that move read 400 to 1,700 msg/s in means of 150 s. MQTT 5 subscribers with cursors moved as often, and kept up.
- Servers logged three errors, `epoll_ctl(..) failed with error(-2)`, when resuming the reads of an MQTT connection.
- All nine servers warned of `log_filling` 14 s into the load, with 221 MiB of 6 GB used and no fault.

### Later runs on one machine

These used `bin/audit-local --minutes 5 --cut-seconds 15 --log-budget 128MiB` on shared cores, without floods or added servers.

| Commit | Seed | Result |
|---|---|---|
| 93b7334a | 1124964168 | `P6` failed in 5 of 238 intervals, with up to 1,298 ms, at a load average of about 80. No other check failed. |
| f749bbcf | 1751801138 | At the same load average, `P6` failed in 35 of 252 intervals with up to 9,366 ms. So did `MEMBERSHIP`, `GROUPS` and `MQTT_RESUME`. |
| f749bbcf | 1751801138, for 4 minutes on 16 cores of its own | No check failed, with 282,751 messages and a worst p99 of 412 ms. |

No run includes the later change to retained resends, 1c33a86a.

`bin/audit-local` on 25004f9 (seed 1993183711, 20 cores) failed `P6` in 8 of 301 intervals, `MQTT_RESUME` twice and `STATE_AGE` once, with 43 sends refused as `overloaded`.
The examples are from about second 245. No safety check failed. A test run on two other cores shared the disk. The cause was not traced.
