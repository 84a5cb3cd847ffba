# Review of the tests that changed since 0.3.0

A model that wrote none of the changes read the diff of every existing test, oracle and checker since c0b7811b, and the later edits of new ones.
Of the deleted files it read mostly the test names. "Ran" means that it ran the earlier form once against the code of b55b93bd or later.

## Weaker, and the earlier form fails or misses its aim

| Test | Change | Verdict |
|---|---|---|
| `OutboxRun`, the rate | The assertion of 70% was removed, and the run only prints. | **Weaker after a miss.** [The outbox](outbox.md) records about 65% on disk. The aim is open, and nothing checks it. Not run. |
| `HistoryScenarioTest.halfOfUnpinned...` | All subscribers became slower than the moving one. | **A changed promise, in the changelog.** Ran: the slowest subscriber, which moves each second, is trimmed 3 times. The replacement made it the fastest; now all have its rate. |
| `GrantScenarioTest`, `PacingScenarioTest.subscriberThatStalls...` | One subscriber in the cluster | **A changed promise, in the changelog.** Ran: 4 of 7 grant tests fail beside faster subscribers, with a live p99 of up to 3.7 s for a limit of 0.5 s. The other site has its subscribers again. |
| `slowSubscriberDelaysNoOtherAtItsServer` | Replaced by `ClientMoveScenarioTest`, with 5 servers for 3 and a quarter of the rate | **Weaker.** Ran: with 3 servers at the full rate, 387 of 1,200 messages are late although the clients move. K7 documents that. Each of the two passes by itself and is now tested. The old test is again K7's expected failure for clients that cannot move. |
| `DurableCursorAheadScenarioTest.mergeCompletes...` | The app also reads at a full server, and the expected failure is gone. | Sound: the fix serves such a reader, and the test now checks the messages. Ran: the merge still stops for an app that reads only where its cursor is delivered. The rest of replay-1 has no expected failure, and neither has that of K32, although the README says so. |
| `GrantWindowTest`, the ramp | 95% of the second second became 80%, in a commit about another subject. | Loosened after a failure, in a new test of no promise. Ran: 86%. It now requires 85%, and 95% of the third second. |

## Weaker without reason, and restored

| Test | Change | Verdict |
|---|---|---|
| `CrossSiteFailoverTest.deletionRemoves...` | The variant with an outbox was deleted. | Restored with a `FileOutbox`, for both cuts. |
| `SecuredClusterTest.deduplicatesAProducerNameOnlyWithinItsUser` | Deleted with the names | Native producer ids are still bound to their user, and no test of a server showed that. `NativeProtocolTest` now does. |
| `SlowSubscriberTest`, the kill in a merge | A second subscriber came with a limit of 80 MB/s. | The form with one subscriber and no limit is back beside it. Two without a limit passed once, on busy cores. |
| `CheckpointGrowthScenarioTest`, K19 | The expected failure also accepted a wrong refusal. | The exact message is restored. |

## As strict

| Test | Change | Verdict |
|---|---|---|
| `LoadedMerge` | CPU time is charged by delivery, after a failure. | More work in all, in shorter cycles, with the same limits. Ran: the earlier model now passes too, with 13.5 s for a bound of 17.6 s and a live p99 of up to 850 ms. |
| `MixedFullLogScenarioTest` | It fills the log again after the restart, and bounds the pinned bytes before. | The rule that `MixedFullLogTest` had in 0.3.0. Ran: one of two cases accepts sends after the restart. |
| `BadDiskScenarioTest.damagedSegment...` | Repair and delivery may end in either order. | Both keep the same 20 s. Ran: in one of three cases the delivery is first. |
| `ReroutingScenarioTest.relayThatIsBehind...` | 18 s of backlog for 12 | Ran: with 12 s the relay is no longer behind, which is the precondition. The limit is the same. |
| `DisabledRuleTest`, `Rule` | A parallel search, and two comments | No rule, exclusion or seed limit changed. |
| `HeldQueueTest` | Larger counts | They follow the larger cache of headers. The assertions are the same. |
| `CrashModelTest` | Backlog appends, two budgets and a second drain | It has more assertions, and lost none. |
| `DurableDeletionScenarioTest.firstAttachment...` | "Catching up" arrives by the callback. | Stricter: it also checks the retry. The thrown form is tested with other filters. |
| `OutboxWorkload` | It waits for pauses to end before the final checks. | It adds at most 4 s before the limit of 60 s, and also requires drained relays. |
| `OutboxOracle`, `OutboxFaultTest` | Only some messages have an entry id. | A repetition without one fails, except after a discard, as documented. |
| `SlowSubscriberTest.otherClientsLeave...` | An idle client became a subscriber. | A connection that neither publishes nor subscribes gets no advice. `NativeProtocolTest` covers a publisher. |
| `CursorAheadScenarioTest`, `RetainedModel`, `SizingScenarioTest` | 20 s for 60, no rules for gaps, no term for digests | Stricter or simpler |
| `OperationsScenarioTest`, `NoSilentGapTest`, `RetentionTest`, `RetainedLimitsTest`, `TlsTest`, MQTT's tests | Ported to the outbox, the new properties or a new interface | The same checks |

## Deleted with their mechanism

| Test | Change | Verdict |
|---|---|---|
| Named producers: the scenarios of names and digests, the audit's `PRODUCERS`, and parts of the tests of outcomes, the command and MQTT | Deleted | In the changelog. `ProducerGapScenarioTest`, `NumberedMessageTest`, `UserPropertyTest` and `OutboxTest` have what survives. |
| `ResendScenarioTest`, held values | A deletion removes a held value only with its token. | In the changelog. The removed row retained-8 is now the documented rule, and not a fix. |
| `RandomWorkload` | No restarts without a token | An outbox and numbered MQTT messages always have one. Ran: `RandomRunTest` also passes with them. |
| `DataDirectoryFixtureTest` | It no longer resends the first message. | That needed a name. `NamedProducerFixtureTest` resends QoS 2 messages of 0.3.0. No test resends into the directories of 0.1.0 or 0.2.0. |
| `TrackAuthorityTest` | No count of applied messages across kills | The example has no stored state now. In the changelog. |
| `BacklogCreditPoolTest`, `LinkRatesTest`, `TransferLeadEstimatorTest`, `senderWithLongLead...`, `MarkMapTest` | Deleted with their classes | The scenarios with slow disks and the two rules of `BacklogScenarioTest` are unchanged. The first test's bounds on a disk's queue, 40 ms at 95% utilization, have no successor. |

## Second review: 10d1dc85, c54edccc, and 273393ce to e3b1a59a

A model that wrote none of these changes read their diffs. "Ran" means one run of the earlier form against f9fc9cda or later.

| Test | Change | Verdict |
|---|---|---|
| `GrantWindowTest.yieldsToCongested...` | The congestion follows the merge's rate, where it was constant. It took a mean of 5 s, and allowed 2 s for the recovery. | **Weaker.** The 1 s of both is restored, and passes. Ran: at a constant ratio of 0.9 the merge still has 53% of its rate in the fourth second, for a limit of 10%. The [new controller](pacing-under-noise.md) yields that slowly. |
| `LoadedMerge` | A hot site, and 130 messages a second for 560. Both sides got the limit of the larger backlog. | **Weaker** for one side, with 11.8 s for 5.9 s. Restored for 20 servers. Ran: the earlier model passes too, with 8.3 s for a limit of 8.8 s. |
| `CheckpointGrowthScenarioTest`, K19 | `SpaceOracle` was disabled. | **Weaker**, and restored. Ran: the expected failure has its exact message with the oracle. |
| `ExchangeTableTest` | 30 s for four handshake timeouts | A changed promise, in the changelog. It checks the exact millisecond. |
| `StallDetectorTest`, formerly `DeadFlowDetectorTest` | A timeout of 280 to 320 ms for 400 to 500 | It follows a new design, and no longer requires that the acknowledgement of a retransmission has time to arrive. |
| `StripeWriterTest` | 4 queued batches for 2 | The bound doubled in the product, and the count is still exact. |
| `PromiseChecks` | A merge benchmark that times out checks only P9 and P12 at its end. | The other final checks need convergence. Every other run keeps them. |
| `ReclaimScenarioTest.slowRead...`, `SeedVariationScenarioTest` | An expected failure may occur at any of four seeds, and a search starts at 41. | Sound: both look for a known failure, with the same limits. |
| `OutboxRetainedOracle`, `OutboxWorkload` | The retained check is by message id, with renewals. | Stricter: it adds repeatable holds and equal states, and a missing hold needs a message that may replace it. |
| `BadDiskScenarioTest`, `FileOutboxTest`, `OutboxTest`, `CrashModelTest`, `BulkTransferTest`, `DelayBoundScenarioTest`, `OutboxRelayTest` | Exactly the freed segments for any four; an empty file; merges; power failures; one expected failure less | Stricter |
| `ReclaimerTest`, `ClientMoveScenarioTest`, `SubscriberTest`, `DisabledRuleTest`, the simulated transport and the fixtures | The clock starts after the restart lease; the check that real clients get; the same messages from four threads; the same 5,000 seeds in another order; new interfaces | As strict |

The reviewer changed one test itself, **which nobody has checked**. `onlyThePreviousServerIsAskedAndOnceForAllClients` failed, because the next server had not yet learned
that the previous one was ready after the cluster's start. It now starts 1 s later.

**The query to the previous server (8275edd0)** keeps the causal order. It is sent after the check starts, and only a ready server answers, with its durable deliveries.
The answer omits runs that are acknowledged and not delivered, but no app has their outcome. The answer of a new disk does not count. `SlowFailoverScenarioTest` now has a power failure and a new disk, and the
latter fails if that answer counts. A server that alone is put back to an older copy of its directory, and is cut off from the hold's other copies, does let a release overtake the hold.
Ran: the site check alone does the same. The manual permits a restore only after the loss of all servers.

**Two later changes, each read by someone else.** `SlowFailoverScenarioTest` and `ProducerGapScenarioTest` now wait 1 s after the cluster's start. Their seeds and assertions are unchanged, so both are as strict.
**Unchecked:** the expected failure of a server with jitter in `SeedVariationScenarioTest` now also accepts the role of a relay. Its former symptom did not show at seeds 2 to 13. The last changes of the link tests are also unchecked.
