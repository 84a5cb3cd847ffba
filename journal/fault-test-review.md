# Reviews of changes to the fault tests

These changes were made after tests had failed. They were then reviewed independently, with one question: is each test
still as strict as its promise?

## Draining a latency window before the next fault

`RoleFailoverRun` and `SlowServerTest` measure latency between all servers but the faulty one, with one window for each
fault. They failed because a window's last messages were still in flight when the next fault hit a server that this
window counted as healthy. The change ended a window, waited for its messages, and then opened the next.

**Verdict: the diagnosis was right, but the fix was less strict.** The next window opened immediately before its fault.
A message that was sent just before, and was still at the sequencer or relay when that failed, was in no window. These
are the messages that a failover delays most.

Now `ProcessCluster.openFaultWindow` opens the window first and then drains the earlier messages. Each message in flight
at a fault belongs to that fault's window. Limits, durations and rates are unchanged. Maximum latencies that were
recorded before this change can be too low.

## 15 messages a second for each core

Nine servers at 300 messages a second saturated 2 cores, so the demo and the untimed tests got a rate that follows the
core count: 30 on 2 cores. From 14 cores on, the tests keep their 200. Timed runs never changed.

**Verdict: acceptable for the demo, and too weak for the tests.** The demo claims no rate. But at 30 messages a second
a cut of 50 ms meets 1.5 messages on average, and can meet none.

| Option | Result |
|---|---|
| Restore 200 | On 2 cores that other work shared (load average 110 to 150 on 32 cores), `PartitionTest` passed in 144 s and `SlowServerTest` in 130 s, in one run. So the low rate hid no failure of those two, but the suite has no time for it. |
| A burst of 10 messages from each app at each fault | Chosen. A burst travels in few batches, so it costs little. |

## Tests that assumed no resend

On an overloaded machine a server resends after 300 ms, and one message leaves several copies in the log.
`RosterChangeTest` expected one lost range `1..1`, and timed out in 2 of 3 runs: the token named a second stream, or
`1..2`. The servers were right to hold the release. The test now declares each range that the status names, as the
runbook says, and expects exactly those notices before the release.

## Flapping: only pairs whose paths overlap

`FlappingRun` asserts p99 under 250 ms for all pairs that some path joins at every moment. `ReroutingScenarioTest` began
with the same assertion. It was then narrowed to pairs whose next path was up before the last one broke, because
[250 ms seemed out of reach](rerouting.md) for the others.

**Verdict: the original assertion is not wrong, and the narrowing was less strict.**

- The five round trips are this transport's cost, not the network's. Data needs 40 ms to cross the new link. The time
  goes into noticing the heal, the handshake, the greeting, the ping and the fetch. The last three could share one
  flight. It is plausible that no timeout setting reaches 250 ms, but that makes a missed target, not a wrong test.
- The design calls two sites connected whenever a path joins them. An overlap of 1 ms would be just as slow, while
  `hasOverlappingPaths` in effect demands 1 s, the schedule's shortest interval.
- The excluded pairs had no limit left, not even the 1 s of P6.

Simulated, 20 s for each seed, with a 16 MiB cache. Each p99 is that of the worst server and 10 s interval.

| Seed | Deliveries without overlap | p99, overlapping paths | p99, all connected pairs | Maximum |
|---|---|---|---|---|
| 1, 2, 4, 5, 7, 8 | 0 | 137 to 205 ms | the same | 293 ms |
| 3 | 200 of 36,078 | 203 ms | 344 ms | 1,044 ms |
| 6 | 204 of 30,785 | 189 ms | 411 ms | 811 ms |

So P6 holds in all eight seeds, and the 250 ms target is missed in two.

## Flapping: a cache of 16 MiB

**Verdict: realistic in bytes, but less strict.**

A server has 32 to 128 MiB, and 16 and 32 MiB gave identical figures in three seeds. But what matters is whether a cut's
backlog fits. 16 MiB hold nearly all of this scenario's traffic, whereas 128 MiB hold 0.4 s of the railway's peak, if it
does not compress. So in production a subscriber can have to read from disk after a heal, and the larger cache removed
that path from the test.

With 1 MiB, p99 for overlapping paths is 173, 387 and 205 ms in seeds 1 to 3. Seed 2 has 137 ms with the larger cache.

The original scenario passed with seed 1, and failed after later commits: 2 of 114 were late on overlapping paths. It is
back as `sitesThatKeepSomePathKeepTheirLatency`, and runs with `-Dmeridel.scale=true` until the target is met. The narrower
scenario stays as a regression test, and now also checks P6 for all connected pairs. `FlappingRun` is unchanged.

## Assertions that were missing

| Gap | Now |
|---|---|
| No scripted test separated stability of delivered data from that of synced data. | `messageThatOneSiteCannotDeliverIsNotStable` |
| `PERSIST_PRODUCER_MARKS` covers only the journal's replay, not marks whose records are trimmed. | `resendOfTrimmedMessageStaysDuplicateThroughRestarts` |
| For a degraded server, the test checked only that some other server was a sequencer. | The others hold all six roles, and the degraded server at most leads its own cell. |
| The retries after a lost acknowledgement ran without load. | Each server has a publishing client. |

## A stalled receiver

`PeerTransportTest` stalls a receiver, sends until the connection closes, and asserts that under 8 MiB were read. Epoll
reads to the end of a closed socket despite a pause, so the test was changed to use a sample from before the close.

**Verdict: the diagnosis was right, but the test became less strict, and it was weak before.** The sender can queue
its 32 MiB before any receiver has read 8. With the receiver's pause removed from the code, the original failed 14 runs
of 20 and the changed test 9. Once the node's thread read the control lane itself, it failed 0 of 10.

The test now sends 24 MiB on the backlog lane, which leaves the connection open, and asserts the same limit once reading
has stopped. Without the pause it reads all 24 MiB and fails. The control lane's close is checked as before.

## The operator's tests

| Change | Verdict |
|---|---|
| `RosterChangeTest` declares each awaited range | As strict. It needs at least one notice, each range from 1, all before the release, the same after a restart, and a delivered count of 1. |
| `RosterChangeTest` expects "must remain" for "would remain" | As strict: the message was reworded. |
| `MaintenanceTest` takes the number of copies from `log dump`, where it expected 1 | Less strict: the three commands only had to agree with each other, and the copies could be listed under any view. It now also asserts one delivered message, and no copy in a view before that of the send. |
| `OperationsScenarioTest` declares what the status names, for 300 s in place of 200 | The first part is stricter, since it tests the status, and the final count still exposes a declaration that is too wide. The longer limit was not needed, and is 200 s again. |
| `OperationsScenarioTest` drops only transfers with control records | As strict: the same test still requires a violation of P8 with the rule disabled. |

## Later changes

| Change | Verdict |
|---|---|
| `FinalChecks` asks for one more stability report | As strict. The report passes through the same check of every disk, and an unstable token still fails the run. |
| `DisabledRuleTest` leaves out `CONFIRM_CLOSED_STREAMS` | As strict. Its seeds never fill a budget, so none could show the rule. `unacknowledgedEndsOfManyStreamsAreReleased` passes with the rule and must fail without it. |
| `ClonedServerTest` asserts that the originals stay connected only in timed runs | **Too weak.** The default tests checked only the warning, not the refusal. `ClonedPeerTest` now asserts a lower bound on the silence before a clone is admitted, which no slow machine can break. It fails when the refusal is removed and the warning stays. |
| `BatchPrefetcherTest` damages a batch by truncation | As strict. The class no longer verifies checksums, and `aBatchWithAWrongChecksumIsRequestedAgain` covers the code that does. |
| `PeerTransportTest` stalls the backlog lane | Stricter. With the read pause removed, it failed again in this review. |
| `MaintenanceTest` counts deliveries; `OperationsScenarioTest` has 200 s again | As strict as the originals. |
| Untimed process tests use only the C1 compiler | As strict: no assertion or timeout changed, and servers got slower. A data race that only C2 exposes is left to the demo and the timed runs. |
| `hosts record --split` counts a lone server's own messages as held | Right. P1 forbids their acknowledgement, so they are not deliverable. The exemption needs a side that is exactly that server's id, and covers only deliveries at that server. |
| `RandomOperations` declares losses at any server again, and passes the whole cluster file | As strict as before it was narrowed. The product now requires that file. A stale file can still declare existing messages, as a scripted test shows. |
| The oracle exempts a server that passed over a message only if the report marks it as lost | Stricter |
| `SimulatedDurable` skips its checks on a server that has lost data or trimmed | **Too wide:** trimming is when a durable cursor matters, and a loss exempted the server for good. Both checks run everywhere again. Only a loss resets what is confirmed, and only a new copy may start at the history floor. |
| `DisabledRuleTest` leaves out `RESERVE_TAKES_NO_CUSTODY` and `QUERY_PINNING_CURSORS` | As strict: each has a scenario that must fail without it. |

## The audit's views after a cut inside a site

On separate machines, `MEMBERSHIP` and `GROUPS` failed in 1 of 6,703 and 6,335 samples. A server had lost its link to its
site's leader, and was out of the view from 0.67 to 1.19 s after the cut. P6 held.

**Verdict: the check demanded more than is promised.** After a partial cut, views must settle; no failure detector can
promise that they never change. The manual did imply it, and now states the absence. The check allows it only for the two
ends of a link inside a site, and only for 3 s. Cuts between sites get no allowance, and all 6,703 samples still count.

## A third review

| Change | Verdict | State |
|---|---|---|
| `fillWipedServersInSplit` heals inside the sites first | It lost the simultaneous heal | Both orders now run |
| `DataDirectoryFixture` sends in groups | As strict | |
| `MEMBERSHIP` and `GROUPS` exempt the ends of a broken link in a site for 3 s | As strict as "views settle", but the manual says about 1 s and only for the leader's link | Only the server that was cut from its site's leader is exempt, for 1.5 s from the first sample that omits it |
| The recorder ignores an ended MQTT session's callbacks | They should be recorded under the old subscription | They are, so `P3`, `P4_ONCE` and `CONTENT` cover them |
| `SimulatedDurable` | It allows a rewind after any damage, where the manual exempts only wipes, and it trusts a server's history floor | A rewind needs a wipe, or damage to the cursor's own record, as the manual now says. A floor past the cursor fails. |

## The audit with full logs

A split of 120 s with 64 MiB budgets failed `P6`, `P10`, `MEMBERSHIP` and `GROUPS`. The first guess was that the checker did
not take an MQTT disconnection for a refusal. That was wrong: no send was refused until 9.6 s after the heal.

| Observation | Verdict |
|---|---|
| From 52 s into the split, sends at one server after another had no outcome, for up to 95 s. North had 6 MiB of room, and delivered nothing for 33 s. | P6, P9 and P10 were broken. |
| A refusal that arrived 77 s late exempted its send, and every send within 5 s of that, stored or not. | **The check was too weak.** It now exempts only messages that were not stored and had a timely outcome. |
| Messages across the healed link were late, and there was no common view 10 s after the heal. | The check demanded too much: such messages are held, and views merge after logs do. The link is now exempt until the servers are level. With logs under half full, the limit stays 10 s. |
| The sides did not keep their views: 92 view ids followed the heal. | Against the manual, and still checked. |
| The durable subscriber acknowledges every 2 to 15 s, and 15 s of this load are 54 MB. A full server then cannot receive. | P9 forbids any other behaviour, so such a server is exempt. The workload stays, and `--prompt-acknowledgements` adds a run without the exemption. |

| Check of the same record | Before | After |
|---|---|---|
| `P6`, failed intervals | 92 of 270 | 86 of 249 |
| `P10`, failed messages | 12,305 of 59,432 | 31,608 of 79,915 |
| `MEMBERSHIP`, failed samples | 775 | 19 |

The last exemption is wide: 428 samples in this run, each with 10 s of recovery. So only a run with prompt acknowledgements
shows that a merge through full logs keeps P6. `PlantedViolationTest` plants a violation just outside each exemption.

A later run failed `COVERAGE`, because one server's final replay was empty; the others had 368 to 40,116 messages. No amount of
history is promised after trimming, so that check was wrong. An empty replay now passes only on a trimmed log, and not on all servers.

The narrower allowance for views needs each server's role, which older records lack. The 32-minute record therefore fails 3 samples,
for an absence of 0.55 s. It passes once the leaders of the next run, with the same names, are written into it.

## A fourth review

| Change | Verdict | State |
|---|---|---|
| Disabling `RESERVE_ADMITS_ONLY_DELIVERABLE` also disabled the new waits of backlog | Less strict: the test no longer showed that this rule is needed | The waits have their own rule and scenario. The script passes with and without them, and fails without both rules. |
| `heldSendsAreStoredOrRefusedAndDoNotBlockMerge` waited for one view in place of no held message | Less strict: level servers can all hold the same side streams | Both are asserted, within the original 8 s |
| `SimulatedDurable` skipped its new check of the floor after any data loss | Too wide: it included cursors confirmed after a wipe | Only damage or an adopted baseline exempts a server, though for the rest of the run |
| `SimulatedSubscriber` requires a view before the first message | Stricter. A server that has lost data is still exempt. | |
| The data directory fixture was written again | As strict: a view's record has a new field, and no version is released | |
| A merge's catch-up time counts only held messages that took 200 ms or more | Right: it had counted timely messages in planned cuts that never happened. Earlier figures with `--flap` are about 5 s higher for that reason alone. | |
| `LoadedFailoverRun` is new | As strict as its target. It has no limit for the faulty server's own clients, or for deliveries at that server. | |
| `FlappingSchedule` filters with loops in place of streams | It selects the same deliveries. | |
| `SubscriptionsTest` expects a lag of 30 ms in place of 20 | As strict: the value is still exact, and the pause of 1 s still must not count. | |
| `RetentionTest` truncates the 16th segment from the end in place of the 10th | As strict: there are six more spares, and the assertions are unchanged. | |

## A degraded server's roles

`degradedServerLosesItsRolesAndSlowsNobody` failed for a server with 2 s of jitter, whose one status sample had the role `gateway`. That
role means any remote parent. Sampling every 200 ms showed it in 5 of 400 samples after the roles had moved, never with a child: the
server briefly fetches for itself. We guessed that it drops briefly unresponsive peers from its relay trees, but a fallback to live peers
did not change the case. The cause is unknown.

**Verdict: the test demanded more than is promised**, which is that the roles move and nobody else is slowed. It now takes 25 samples in
5 s. That is stricter for `sequencer`, `standby`, `relay` and `custodian`, which no sample may have, and less strict for `gateway`, which
five may have. Latency and view limits are unchanged. The review itself proposed this replacement, so it had no second check.

## A fifth review

These verdicts come from reading the code. No test was run.

| Change | Verdict |
|---|---|
| A degraded server's `gateway` role counts only while it has a link in its site | As strict as scenario 11: latency and view limits are unchanged, and no sample may have `relay`, so the server feeds nobody. **The `gateway` assertion can be vacuous:** no minimum of linked samples is required, and jitter removes them. Slow disks and pauses get the allowance of 20% with no recorded need. |
| The audit exempts only messages that were not stored and had a timely outcome | Stricter than before, but **weaker than P6 and P10**. "Half full" means the used bytes of any server. Trimming starts above that, so in a long run it always holds, and a wrong but prompt `budget_full` passes. The check needs the refusing server's pinned bytes. |
| The audit exempts a healed link until the servers are level | **Too wide.** It has the same "half full" condition, so it also covers heals with little pinned data. Any lag of 1 s between any two servers extends it, up to 600 s, and 10 s of recovery follow. Each side's P6 and view, and P7, can still fail. |
| The audit exempts a server whose log is 15/16 full | Less strict: nothing shows that a cursor is the cause. Only `--prompt-acknowledgements` tests P6 there. |
| `MEMBERSHIP` and `GROUPS` after a cut from the leader | Stricter, with planted violations outside each bound |
| `COVERAGE` accepts an empty replay | As strict as the promise: it needs a trimmed log and another server's replay. |
| The MQTT recorder keeps an ended session's callbacks | Stricter: they were discarded. |
| The flapping run uses only C1 | The limits are unchanged and can fail, but **the configuration is narrower**. The subscribers run the Java client, and deoptimization is inferred, not traced, so apps may stall too. The evidence does not concern the servers. `docs/testing.md` does not mention C1. |
| `RetentionTest` truncates the 16th segment from the end | As strict. It still requires `repairedCount` above 0, so damage that is not repaired fails it. |

### Refusal until half of a full log is unpinned

**Verdict: no deadlock, but the refusal has no time limit, and the audit cannot judge it.** A log with room accepts sends 2 s after its
last batch of backlog, so a quiet cluster recovers.

- `ReserveGate.isBacklog` also counts the live side streams of other custodians. One such batch every 2 s keeps a log that was once full
  refusing, with no merge, while over 7/16 of its budget is pinned, as by an absent server. Before, that took 21/32 and a batch every 0.5 s.
  Such a server also offers no custody.
- The condition on `noRoomAt` ignores pinned bytes. A log with few of them refuses for as long as backlog exhausts its room once in 2 s.
- A prompt refusal is better for an app than a stalled send. But the audit removes refused messages from P6, whereas the requirements count
  them as infinitely late. Fewer failed intervals therefore show no gain without the number and duration of refusals.
- The change has no test and no recorded measurement, and is close to an option that [was rejected](full-log-merges.md): refusal until the merge ends.

## Exemptions by pinned bytes

The audit now records `log.pinnedBytes` and `log.pinnedBy`, and the [three exemptions](../docs/verification.md) use them. Older records lack both
fields, so their full-log runs cannot be checked again.

| Exemption | Planted violations, which the earlier conditions exempted |
|---|---|
| A refusal | All logs are 88% used and 43% pinned; only one of two peers is pinned |
| A healed link | Separate views after a heal, with a log that is 88% used and 43% pinned |
| A server | A log that is 94% used, but only 65% pinned, or pinned only by an absent server |

One local run had 9 servers with 64 MiB each, `--rate 200 --prompt-acknowledgements`, a split of 100 s and 309,138 messages. It passed with
the old and the new exemptions, with identical reports: worst p99 652 ms, a merge of 33 s, and no cases for P11. Of its 1,737 status samples,
1,597 met the old condition and 671 the new. Each server's Java publisher had its last refusal at most 0.5 s after the last such sample.

What remains:

- **`pinnedBy` is weak evidence of the cause.** It names any cursor that is behind the journal's end: 1,693 of those samples. The status does not
  separate a cursor's bytes from custody. No sample was 15/16 full, so only planted records test that exemption.
- Logs were half pinned 46 to 54 s before their first refusal. A wrong refusal in that period would pass.
- A server may also refuse with few pinned bytes, while backlog exhausts its room. The audit allows only 5 s of that.
- Any lag of 1 s still extends a merge's exemption.

### A regression test for the refusal

The first attempt looked for sends that are refused again after they have resumed. The earlier rule showed none in 8 simulated configurations.
`sendsResumeDuringMergeOnlyWhenHalfOfLogIsUnpinned` checks the pinned bytes at which sends resume instead. In seeds 1 to 3 it passes, and fails
with the earlier rule, at 53 to 64% of the budget against a limit of 44%. It does not check the two delays of 2 s.

The rule does not shorten every merge. Simulated, seed 1, 2 sites of 2 servers with 2 MiB each, and messages of 4,000 bytes:

| Messages a second for each server | `slowDisk` | Heal to one view, earlier rule | Present rule |
|---|---|---|---|
| 100 | none | 2.6 s | 2.7 s |
| 100 | 5 ms | 5.0 s | 2.8 s |
| 20 | 10 ms | 4.9 s | 4.1 s |
| 40 | 10 ms | 10.7 s | 4.0 s |
| 60 | 10 ms | 20.3 s | 4.4 s |
| 30 | 20 ms | 9.5 s | **29.2 s**, [overloaded](full-log-merges.md#when-sends-resume) |

## A sixth review

| Change | Verdict |
|---|---|
| `FlappingRun` reads the heap's size after a full collection, in place of a class histogram | As strict for growth: the limit is unchanged. The figure can include some dead space, and with G1 also new objects. **It is milder for latency,** which is acceptable because the pause was never a scheduled fault. But the fall from 32 to 10 slow intervals in [hedged-rerouting.md](hedged-rerouting.md) includes this change. |
| `SlowServerTest` is unchanged, and [the status](status-without-links.md) reports a loss of all links at once | A real fix: no send can be acknowledged then. A narrow race remains, since the test polls six servers and then sends. It fails if a server loses its links after its poll, and the rest takes over 1.5 s. |
| New tests of a connection that closes after its hello, of that status, and of three reroutes: a silent link, a returning site and a gateway's takeover | All five fail on the earlier code. The returning site does so narrowly, with 1,050 ms against 1,000. |
| `wrongSequencerClockDoesNotSlowMerge` | It also passes on the earlier code, as it guards no change. It checks the merge's time limit, not an unchanged duration. |

No test caught the cycle of hedged gateways, a stall of 6.5 s that was found by reading and then simulated. After the fix, the same
scenario takes 756 to 985 ms in four seeds. If the cut lasts 15 s in place of 2 or 4, the slowest message after the heal takes up to 1,181 ms, as it did before hedging.

The review also proposed that a gateway accept only one relay offer, and that cost latency. Simulated, seed 1, 2 sites of 23 servers,
with each server cut from the other site in turn:

| A gateway without a path accepts | The three slow reroutes, ms | Most wide-area bytes in a cut's first second, as a multiple of the payload |
|---|---|---|
| Every offer | 292, 290, 331 | 2.0 |
| None while its parent is local (present rule) | 970, 291, 971 | 1.3 |
| Also one when that parent is not rooted after 200 ms ([not kept](hedged-rerouting.md#the-substitute-that-left-its-link)) | 292, 291, 331 | 1.3 |

## A seventh review

| Change | Verdict |
|---|---|
| `FlappingRun` sets `MarkSweepDeadRatio=0` | As strict, by reading: the limit is unchanged, and no live object is excluded. |
| `FakeNode`, the audit's `halfPinnedTimes`, the earlier cases of `SubscriptionsTest` and `ReroutingScenarioTest` | As strict, by reading. |
| `DiskFaults` adds slow reads, which changes each seed's faults | The 11 quick seeds still pass without the new kind. **But they cover less:** no lost segment in place of 2, and 1 wipe in place of 14. |

Each part of [the reclaiming](reclaiming-on-slow-disks.md) and rerouting changes was undone by itself:

| Mutation | Test that fails |
|---|---|
| A pending read does not keep its batch | `pendingReadHoldsBackTrimmingForLessThanItsTimeout`, but not `slowReadDoesNotTrimSubscriber` |
| A pending read does not extend the allowed pause | Both of those |
| Room is always contended | `logThatHasRefusedStaysFullDuringSplit`, only at 20 ms |
| The substitute probes the tree at once | `substituteInLargeSiteDoesNotRejoinTree`, with 910 ms |
| Room is never contended | No reclaiming or retention scenario; now `sendToContendedLogIsRefusedWithinOneSecond` |
| A completed read is not progress | No case of `SubscriptionsTest`; now `onlySuccessfulReadCountsAsProgress` |

Simulations of the reviewed code, with budgets of 2 MiB:

- **Two subscribers of a damaged batch deadlock a catch-up,** as they did before. Each pins the log for 4 s of every 5, so at an offset
  of 2.5 s they leave no gap. The server was not ready after 660 s; with one subscriber it took 4.5 s. A prototype in which a wait for
  repair makes a subscription inactive was ready within 2.5 s in three seeds.
- One slow read now delays other clients if the log turns over meanwhile. At 1.6 MB/s, a read of 2 s raised p99 from its server to another
  from 4 to 1,074 ms. With a read of 10 s, a different server refused 951 of about 2,000 sends, where it refused none without the longer pause.
- With a disk latency of 20 ms, the first refusal came 3.8 to 4.0 s after its send in a side of two servers, against 1.0 to 1.7 s before.
  Sides of three or four servers exchange spare copies, so they still refuse and then have room again during the split.

## An eighth review

| Change | Verdict |
|---|---|
| `slowReadDoesNotTrimSubscriber` is replaced by `slowReadDoesNotTrimSubscriberOfFullLog` and `slowReadDoesNotBlockSendsAtItsServer` | **Less strict for subscribers, and stricter for sends.** The old test fails on the new code, and the second new test asserts its opposite: live traffic trims a subscriber whose read is slow. That is acceptable, because P6 is a promise and such trimming is documented. The latency check omits the subscriber of the slow server. |
| `SubscriptionsTest` takes a tolerance | The limits are unchanged, and three cases are new. The 4 s for a pending read no longer apply to a ready log outside a merge that is not full, and no unit test has a pending read there. |
| `DiskFaults` adds slow reads beside the other kinds; `quickSeedsWithBadDisksPass` asserts each kind | Stricter. Its 8 seeds have 16 wipes, 3 lost segments and 475 slow reads, but only one absence and one old backup. |

| Mutation | Test that fails |
|---|---|
| The earlier `SegmentAllocator` | `fullBudgetKeepsOneFreeFileForEachWaitingSegment`, with three deletions in place of one |
| The earlier `DamageRepair` | `furtherDamageDoesNotProlongSearch` |
| The earlier `StreamFetch` | `gatewayNeedsNoSubstituteForReleasedBacklog` |
| A subscriber that waits for a repair stays active | `subscribersOfDamagedBatchDoNotStallCatchUp` |
| A pending read does not keep its batch | `slowReadDoesNotTrimSubscriberOfFullLog`, and three cases of `SubscriptionsTest` |
| A ready server never waits 4 s for a read | `slowReadDoesNotTrimSubscriberOfFullLog` |
| It always does | `slowReadDoesNotBlockSendsAtItsServer`, with 161 of 200 messages late |
| It does so only while full, or only while passing backlog | **No case of `ReclaimScenarioTest`,** for either |

**The count of attempts for each range gave up repairable batches,** which no test caught. A range counted attempts while its transfer was queued behind
others. Simulated with two sites of one server and all damage found at once, these are the repaired batches:

| Damaged batches | Link, kB/s | One shared timer | A count for each range | Prototype: progress resets the counts of offered ranges | Prototype: any arriving batch does |
|---|---|---|---|---|---|
| 8 of 1 MB | 500 | 8 | 4 | 8 | 8 |
| 30 of 250 kB | 500 | 30 | 19 | 30 | 30 |
| 60 of 250 kB | 1,250 | 60 | 48 | 60 | 60 |
| 60 of 250 kB | 500 | 48 | 12 | 48 | 60 |

In the chosen fix an offer resets the count, and `batchThatWaitsForSlowLinkIsNotGivenUp` tests it. This review only read that fix and its test.
A log that has no space for an offered batch still gives it up after 10 s, as it did before.

One suspicion was not confirmed: that extending files for oversized batches could precede the deletion of free files. Bursts of three batch sizes,
up to a whole segment, used at most 96% of the budget in 20 seeds each, with either allocator.

## The changes since 0.1.0

This review read the changes to the existing tests, the simulator and the load generator. The history checker's code is unchanged. Four scenarios
were also run with their earlier workload or control; the other verdicts come from reading.

### Less strict

| Change | Verdict | State |
|---|---|---|
| `FlappingRun` asserts 1 s in place of 250 ms | Accepted, since the target is withdrawn. All four windows assert P6, and each prints its p99 and its intervals over 250 ms. But the reason, a reroute's round trips, does not apply to direct links that stayed up, which also lost the lower limit. | Only the simulator asserts 250 ms for overlapping paths |
| `sitesThatKeepSomePathKeepTheirLatency` was deleted | It was the only flapping scenario with a 1 MiB cache, and so with reads from disk. | Restored with P6's limit, and 250 ms for overlapping paths. It passes. |
| `fullServerStaysNearSlowerMemberOfItsView` disabled pacing in place of `BACKLOG_YIELDS_SCARCE_ROOM` | No test showed any longer that this rule is needed. | Both controls run, and pass |
| `clientThatMovesToLaggingServerOpensNoSideStream` | Stricter in counting side streams and in its lag of 12 s, but it lost the acknowledgement's timeout and its `held` flag. | Both are asserted again, and pass |
| `fullFileSystemStillDeliversAcceptedSends` pauses the server, and expects over 31 deliveries in place of 64 | Accepted: admission may refuse later sends, and the accepted ones must still exceed a segment. | Without the pause, every accepted send is delivered too |
| `SuccessiveWipes` first waits until earlier messages are stable | Accepted: an undetected flipped bit and a wipe destroy both copies. **So 0 under-replicated bytes does not prove that both copies are readable.** The wipes no longer meet custody from the random faults. | Not tested |
| `SuccessiveWipes` does not count a server with a `missing` batch as a possible custodian | **Wider than its reason:** a gap in any stream exempts the server for all streams, and nothing checks that only the absent server has the batch. It can hide a slow restoration but no loss: the wipes stop, and replication and the final checks are required once all servers run. | Open |
| `SubscriptionsTest` lost its two cases of timeouts for trimming | They tested `Tolerance`, which is deleted. Both slow-read scenarios are unchanged. | |
| `sendsResumeDuringMergeAsSoonAsTheirSpaceIsFree` replaces the test of 7/16 pinned | That rule is deleted. The 20 s stay and P6 is new, but nothing asserts that sends are not refused again. | |
| `ownPropertiesOfAnAppAreHeadersUnlessItAsksForTheirMeaning`; `PeerTransportTest` checks order on the control lane | The behaviour changed: a lone `sequence` property is a header, and live batches may be reordered. Their completeness is checked. | |

### As strict, or stricter

| Change | Reason |
|---|---|
| `MqttPublishTest`: a resend after a takeover stores two copies in place of one | Both must have the acknowledged id. This fake node does not show that delivery removes one. |
| `MqttPublishTest`: a refused QoS 2 message keeps id 2; two messages change their QoS | The id is still exact, and the disconnection and the token are still asserted. The single run is now shown only for QoS 0 and 1. |
| `heldSideStreamsOfClosedSessionsCountAgainstTheLimit` became two tests | Reconnections no longer open streams. The limit of 1,024, the refusal and the live send's 1 s remain. The new test of the limit cannot heal, so it has no merge of 1,024 streams. |
| `quickSeedsWithBadDisksPass` continues to seed 32 until each fault has occurred | Seeds 1 to 8 still run, every seed must pass, and all 11 counters are required. |
| `SimulatedDurable` starts after the history floor in place of `Earliest` | The same cursor, used only to create a copy. Its three checks are unchanged, and still run at servers that are catching up. |
| `reserveStaysFreeForMissingPredecessor` has 32 MiB and more streams | The earlier workload passes with the rule, but no longer fails without it. |
| `sendToContendedLogHasOutcomeWithinOneSecond` | The 1 s applies to every send for 10 s, not only to the first refusal. It no longer requires a refusal. |
| `unacknowledgedEndsOfManyStreamsAreReleased` also restarts the actual sequencer; `custodyGrantCountsOnlyForItsRange` reads it from the batch | The assertions are unchanged. |
| `DataDirectoryFixtureTest` resends the original payload | Other content is now a conflict. The fixture is unchanged. |
| `ScaleScenarioTest`, `DamagedHistoryScenarioTest`, `ReloadingAuthenticatorTest`, `ClientFailoverTest`, `SessionFixture` | They add CPU costs, cases or assertions. |
| `SegmentedLogTest`, `JsonLinesInputTest`, `BulkLoad`, the audit's `startAtEarliest` | They follow changed interfaces, with exact expectations. |
| The simulator: CPU costs, control tasks first, links shared by bytes | CPU costs are off by default, and the scheduler is the real one. Small frames get a larger share of a full link than before. |
| The oracles compare a named message's numbering key in place of its id | Payload and sequence number are still compared. `SpaceOracle` is new. |
| The load generator reports latency from acceptance, and skips messages that are 1 s late in runs with rate steps | Latency from the schedule is unchanged, and skipped messages count as missing. The new figure counts only arrivals, so it needs the throughput beside it. |

### Upgrades

Four servers of 0.1.0 were killed under load in a split, once with trimmed logs, and started with 0.2.0. Each kept its history in order,
and resends of five named producers were delivered once. One fault is open: numbers 21 to 25 of a name, first sent by the new client
and then resent by that of 0.1.0, were delivered twice. The old client does not say that its producer is named, so its ids have no digest.

## The last changes of 0.2.0

This review read each change since commit 380006a that removes or alters a line of a test, an oracle or a checker.

### Less strict

| Change | State |
|---|---|
| `AdmissionScenarioTest` checked P6 only in the bulk publisher's site | For all sites it failed, with 22 of 1,350 messages late. Admission was changed, and the test covers all sites. |
| `serverThatStarvesDuringMergeLosesItsChildren` lost two of its four servers | Restored; passes |
| `gatewayFetchesDroppedBatchesAgain` no longer required the same gateway | Restored; passes |
| `RosterChangeTest` accepted a lost range with any start | It must start at the awaited message; passes |
| A server with jitter is sampled for 30 s in place of 5 | Stricter for views, but its share as a gateway could still have no samples. It needs 5; passes |
| `ProducerChurnRun` skipped `PublishWaiting` without a limit | The socket's timeout applies to the whole wait again. |
| `HeldProducersRun` drained its messages before it opened the cut's window | The window opens first; passes with 3 sites and 4 rounds |
| Runs with overload always have a cache of 1 MiB | With the drawn caches, 4 more of 600 seeds miss the time for recovery, and none a safety promise. Three have disks of 20 ms, the stated reason. Seed 189 has 5 ms, and ended with two leaders in one site. Only disks of 20 ms now get that cache, and seed 189 passes. |
| `fullLogsSurviveSuccessiveWipes` keeps the absent server from being a custodian | **Open.** The other case blocks until that server returns, which the manual now states, and this test omits. |
| `SoakRun` allows two streams for each restart, in place of a flat count | Accepted: a restart opens a stream, and none is archived while a server is absent. |
| `RetentionOracle` skips a disk without power | Accepted: a power loss restores deleted files, and the budget applies again from the start. |
| `FlappingRun` has no limit of 250 ms | Accepted as before: all four windows assert P6. Direct links that stay up have the lower limit only in the simulator. |
| A moving subscriber makes at most 200 moves after the workload stops | Accepted: its moves during faults and its checks are unchanged. |

### As strict, or stricter

| Change | Reason |
|---|---|
| The audit waits 7 s for CONNACK | A refusal after 5 s now arrives, and `MQTT_RESUME` fails it. |
| Acknowledgements are not lost during the check of recovery | That check is new for most seeds, and begins when all faults end. |
| `HeldCrowdScenarioTest` and `FullLogMergeScenarioTest` restart producers without a token | That keeps one side stream for each, which a failover no longer gives. |
| `ClientFailoverTest` expects under 8 streams for 8 clients | A new case. It is weak, but the simulator allows only 16 for 100 producers a site. |
| `OutlierDetectorTest`, `ReplayPacerTest` | They follow changed constants, with exact expectations. |
| `MaintenanceTest`, `NoSilentGapTest`, `TrackAuthorityTest`, `SpillScenarioTest` | They follow control records, the example's retained subjects and readiness. The expected counts are unchanged. |
| The MQTT tests | Retained messages are valid now, so oversized ones replace them. Nothing may be stored behind a rejected message. |
| `SpaceOracle` subtracts reserved space from the pinned bytes | A refusal needs more pinned data. |
| `ProducerChurnRun` fills the smallest caches first, and allows 12 MiB of growth | The earlier limit was about 40 MiB. Larger caches are no longer covered. |

## Changes since 0.2.0, and the remaining weakened tests (K40)

A model that had written none of these changes read their complete diffs against commit 548de096.

### Less strict, and restored

| Change | Verdict | State |
|---|---|---|
| `SpillScenarioTest` only attached an idle copy after a move | An attachment does not show that the cursor can be read. The old comparison with the history floor fails, and rightly: a copy now keeps its progress apart from the app's cursor. | Each app reads from its cursor to the head, with no trim or redirection. |
| `NoSilentGapTest` deleted `late` before a retirement | It avoided the one subscription that had a single complete copy. | Its app catches up, and continues at another server with no gap or repeat. |
| `DiskRemovalScenarioTest` delayed the retained state in place of the baseline | It lost the delayed baseline. | Both run. |
| `RefusalScenarioTest` injected marks at one server | Digests of 5 bytes can no longer fill a 16th of the budget before custody does, so injection is right. But every server used to have the large table. | All servers get the marks. |
| `SimulatedDurable` attached at a server that is not ready only if it listed the subscription, and deleted only at a ready one | It avoided the refusals, and so did not test them. | It asks any server. Only `UNAVAILABLE` is accepted, from a server that is not ready or has lost data. |
| `slowReadDoesNotTrimSubscriber` was deleted | Nothing else tested a slow read in a log that turns over. | Restored unchanged. It passed at seeds 1 to 6. |
| `bin/test` left out the `long` group on small machines (K42) | That group has safety tests. | It runs all tests. |

### As strict, or stricter

| Change | Reason |
|---|---|
| `RetentionOracle` exempts an added server | Only from messages that all earlier servers had synced when it appeared, which may have been stable. At 0.2.0 no random run had both roster changes and this oracle. |
| `PublishSession` spaces delayed requests by 100 ms (b94aa297) | Stricter: the late run now reaches its stream. Only scripted tests delay requests. |
| `PublishSession` and `SimulatedClient` query the frontier and keep first tokens | They follow the client library. Half of the named producers still restart without a token, and `CopyOracle` is new. |
| `RetainedModel` replaces `sideStream` by `afterGap` | The state is still compared exactly, and fewer values may be replaced. It takes the flag from the batch, so it cannot find a flag that is set wrongly. |
| `ObservedDisk` reads a file's content directly | The observer must not meet injected read errors. |
| `RetentionScenarioTest` takes a copy's id from the list | The assertions are unchanged. |
| `NoSilentGapTest` expects `stranded` to get all messages, and two copies | Stricter than the earlier `CURSOR_TRIMMED`. |
| `SpillScenarioTest` deletes the spill files of both copies | It still ends in a trim, and now also requires the redirection. |
| Acknowledgements are not lost during the check of recovery (18458f64) | That loss is a fault, and the check begins when all faults end. |

### Less strict, and not restored

| Change | Reason |
|---|---|
| Overload seeds with disks of 20 ms get a cache of 1 MiB (37cfb376, 82d20983); a subscriber makes 200 moves after the workload (77037d93) | With both undone, 32 of 33 such seeds passed. Seed 1068 missed the time for recovery, with a cache of 8 KiB; it was not traced. A server has at least 32 MiB. |
| `SoakRun` allows two streams for each restart | That is K28, which has an expected failure. |
| `ProducerChurnRun` uses the smallest caches | Its earlier limit measured how caches fill. It was not run in this review. |
| `fullFileSystemStillDeliversAcceptedSends` expects over 31 deliveries in place of 64 | P9 permits the refusal of later sends. Every accepted one must still be delivered. |

## The last changes of 0.3.0

An independent reviewer, a model, read the changes to existing tests, oracles and checkers since commits 548de096 and efd608a7, and changed no test.
A second model, which had written none of the changes either, then restored what had become weaker, and checked the restorations of others.

### Weaker, and restored

| Test | What it had lost | State |
|---|---|---|
| `RetentionScenarioTest.stalledSubscriberIsCutOffAndBlocksNoSend` | Its load starts only after the stall timeout, so its subscriber is never [protected](bugs/K7-reading-subscriber-trimmed.md). | `subscriberThatHasJustStalledBlocksNoSend` has no such wait, on three and five servers. It is an expected failure of K7. |
| `ReclaimScenarioTest.slowReadDuringSeveralTurnoversTrimsNoSubscriber` | The check of P6 | `slowReadDelaysNoMessageToOtherServers` is the old form, and two more. It is an expected failure of K7. |
| `HistoryScenarioTest.slowSubscriberMakesItsServerRefuseAndDelaysNoOtherServer` | Three servers, the full rate, and the latency at the subscriber's server | `slowSubscriberDelaysNoOtherAtItsServer` is the old form. It is an expected failure of K7. |
| `MixedFullLogTest` | It would have accepted a restart that forgets pinned bytes. | The refill after the restart may take only the 4 MiB by which sends resume below the limit. |
| `SpillScenarioTest`, `DurableApp` | A refused attachment was only recorded. | Every refusal fails the test, but for the redirection that `missingSpillFileIsAnError` requires. |
| `DurableBacklogTest`, for [client-12](bugs/client-12-limit-on-full-server.md) and [client-8](bugs/client-8-full-server-locks-out.md) | Four servers for three, and a further 90 s for the limit | Both run on three servers and on four. Both copies must end within the 30 s. |
| `TrimmingRule`, `SubscriptionChecker` | Any two wipes excused a trimmed durable subscription. | Both must follow its oldest unread message. The rule of 0.2.0 accepted one wipe of its server at any time, or for a detached subscription any fault there. Every other removed line was an exemption. The record does not say which servers had the copies, so wipes of two others still excuse it. |
| `CustodyScenarioTest.replacementWaitsUntilNoBytesAreUnderReplicated` | It replaces a running server, and the absent one returns. | The old request is rightly refused, since a wiped and an absent disk can be a message's two copies. `forcedReplacementOfTheAbsentServerRestoresTheCustodyOfAWipedOne` makes it with `--force`, and requires two custodians without that return. |
| `CustodyScenarioTest.wipedServerReleasesBatchThatItsSubstituteKeeps` | It limited the pinned bytes only at the wiped server. | The old form assumed one message, and its set-up now publishes 45. Each server must pin exactly the messages that it acknowledged. |
| `BadDiskScenarioTest` | The repair of a torn batch between sites | `custodianAtAnotherSiteRestoresAcknowledgedBatchThatLookedLikeTornTail`. The client is at the other custodian, since a server now acknowledges only what it has durably delivered. |
| `NoSilentGapTest` | One equal cursor replaced equal listings. | The old wait is back. |
| `DurableMergeScenarioTest` | Ten servers for four, and no checked subscribers | All have the subscribers. Only a case that turns the logs over has ten servers. |
| `SimulatedDurable` | It accepted `UNAVAILABLE` from any server that had ever lost data. | Only a server that is not ready may refuse. 60 seeds of `--full-logs` and 100 of `--operations` pass. |
| `CheckpointGrowthScenarioTest`, the burst of 400 subscriptions | It passed if all were refused. | The first 40 must be attached, as in the burst of 40. |
| The same class, the expected failure of [K19](bugs/K19-checkpoint-exceeds-budget.md) | It failed before the burst, since the oracle ignored a raised budget. | The oracle uses each server's budget, and the failure must name a server with the small one. |

### Suspected, and not weaker

| Test | Reason |
|---|---|
| `RetentionOracle` exempts an added server from messages that all others had synced | Those may have been stable and freed. Without the exemption, only five cases of `DiskRemovalScenarioTest` fail, which 0.2.0 did not have. |
| `MaintenanceTest.durableSubscriptionSurvivesRestartsAndMovesBetweenServers` no longer compares two whole lists | A copy that only follows another does not publish its cursor, so the lists need not agree. In 0.2.0 they had one entry. That entry must still be equal, and the second copy must have its cursor too. |
| `FakeSessionEnvironment` | It lost only methods that its interface lost. It delivers each record at once as before, unless a test intercepts them. |
| The tests of [time-3](bugs/time-3-unrelated-lag-paces-merge.md)'s second fix and of the [launcher's option](bugs/limits-1-stalled-subscribers-exhaust-memory.md) | Each fails when its fix is undone. The second checks only the option, and not that the server survives. |

### As strict, or stricter

These verdicts are the first reviewer's. "Passes" is a single run against commit 4daa2c4e, and all else comes from reading.

| Test | Verdict | Reason, and the old form |
|---|---|---|
| `HistoryScenarioTest.pauseIsSafeUntilStallTimeout*` | Stricter | It requires 29 s of protection, and then the trim. |
| `DurableBacklogTest`, for [storage-8](bugs/storage-8-history-given-up-after-one-read.md) | As strict | It retires the second copy, has the same fault and 25 s, and also checks order and content. |
| `CrossSiteFailoverTest`, for [ordering-8](bugs/ordering-8-failover-overtakes-cause.md) | As strict | A client now transmits nothing without a reply, so both patterns of loss run. It also passes with the script's default failover timeout in place of 3 s. |
| `RetainedModel` | As strict, less independent | The state is compared exactly. But the rule for implied gaps repeats the server's and trusts its flag, so both can remove too much. |
| `OverloadRun`, `FloodPublisher` | As strict | They set the timeout that was the default. Neither runs the new default. |
| `SimulatedClient`, `PublishSession`, `CopyOracle` | As strict | They follow the client library, and add checks. Only half of the named producers still restart without a token. |
| `SuccessiveWipes`, `RecoveryTest`, `RandomSessionTest`, `DisabledRuleTest`, `AbsentSessionTest`, `QosOrderTest`, `WillTest`, `TlsKeyTest`, `ResendScenarioTest`, `SegmentedLogTest`, `bin/test` | Stricter | Exemptions, avoiding set-ups and expected failures are gone. All 19,000 dropped digests must be freed. |
| `PublishOutcomeTest`, `OperationsScenarioTest`, `CheckpointGrowthScenarioTest`, `RetainedResendTest`, `RetainedScenarioTest`, `RetainedStateTest`, `RetainedMessageTest`, `HeldMessageScenarioTest`, `DurableDeletionScenarioTest`, `MqttSubscribeTest`, `PublishingTest`, `DamageTest` | As strict | Fixes changed the outcome or made the old set-up impossible, and the expectations are exact. |
| `ProducerStateTest`, `UserChangesTest`, `FakeNode`, `EmptyRetainedSource`, `SlowDisk`, `NamedProducerScenarioTest`, `DiskRemovalScenarioTest`, `DurableFailureScenarioTest`, `DurableRunbookScenarioTest`, `ClientSessionScenarioTest`, `FailoverScenarioTest`, `RetainedLimitsTest`, `LagEstimatorTest`, `LivenessChecker` | As strict | They follow interfaces, add cases or take more samples. Every earlier assertion remains. |

### Changes since commit e99edb4e

The second model read every later change to an existing test, oracle or checker.

| Test | Verdict | Reason |
|---|---|---|
| The expected failure of [backlogfix-1](bugs/backlogfix-1-concurrent-starts.md) | Weaker, and restored | A test that requires a gap event had replaced it, but the message is still not delivered. Both now exist. |
| `RetainedResendTest` | Weaker, and restored | It restored the receipts only of a connection's last write. It again covers a crash too. |
| `SlowReaderTest.persistentSessionThatOtherServersOutrunMissesNothing` | Stricter for loss, and weaker for sends | It passes at QoS 0 and 1, through a pause beyond the stall timeout. Sends may now be refused until the reader speeds up, which is K7's open cost. QoS 2 is an expected failure. |
| `CopyOracle`, `SimulatedClient` | Stricter | Any added server exempted a run's later messages from the check across sites. Now only a cause is exempt whose second copies are all outside the answering roster, which is [causal-2](bugs/causal-2-peer-answers-for-failed-server.md). |
| `DurableRunbookScenarioTest`, `NamedProducerScenarioTest`, `QosOrderTest`, `DurableMergeScenarioTest` | Stricter | Expected failures now pass with the same or more assertions. K12's remainder has a new one. |
| The expected failure of K19 | As strict | It has 800 subscriptions in place of 400, and requires the same excess at the same servers. |
| `QosOrderTest`, three cases of clean sessions | Removed with their fix | They tested an attempt that was [undone](bugs/orderfix-2-reused-packet-id-deletion-leaves-hold.md). The bug keeps its expected failure, and two new cases show the attempt's faults. |
| `ClientSessionScenarioTest` | As strict | The same two connections are refused, with a reason that names a server. |
| `NativeProtocolTest.pongWaitsForTheNodeThread` | As strict | Its set-up had a race. The assertions are unchanged. |
| `AbsentSessionTest`, `UserChangesTest`, `ComponentBarrierScenarioTest`, `RetainedScenarioTest`, `RetentionScenarioTest`, `DurableFailureScenarioTest`, `MqttPublishTest`, `ResendScenarioTest`, `SpillScenarioTest`, `DurableApp`, `SimulatedDurable` | As strict | They follow interfaces, or share a set-up with new cases. |
