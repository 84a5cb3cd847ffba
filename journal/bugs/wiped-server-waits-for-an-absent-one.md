# A wiped server waited for a batch that no present server had

**Fixed. Nothing was lost.** `RecoveryTest.fullLogsSurviveSuccessiveWipesWhileOneServerIsAbsent` failed once at ef88eaf4, and then passed 7 runs of 7 alone. The test is unchanged.

**How it showed.** With site1-4 down and the other logs full, site1-1 was wiped. It then waited 110 s for a holder of sequence number 14 of the first stream.

**Cause.** The batch had site1-1 and site1-4 as its custodians. The surviving custodian finds a new partner in rounds of 1 s: one to query, three for the absent server's link, and one for each 16 chunks.
The other servers release by the growth of their logs. On 32 cores those filled in 1.5 s, so they released first. We had first suspected a slow machine. On 4 loaded cores the logs took 5 to 7 s to fill, and 8 runs of 8 passed.

**Reproduction.** In the simulator a custodian of 60 unstable messages stops, and the logs turn over in 0.3 s. In 6 runs of 6, some message then had one running keeper for the remaining 0.4 s of the probe.
When that keeper was wiped, its status was that of the failed test. It caught up when the absent server returned, and the checks found every message. A loss needs both custodians' disks, as the manual says.

| Option | Verdict |
|---|---|
| Each server asks who keeps its history when a site peer fails, and pins what has one keeper | Not built. In a long absence all history is unstable, so a second failure would pin much of each log at once, and refuse sends. |
| The history floor waits for the surviving custodians | Not built. Sends would wait for the restoration of a whole disk's custody. |
| **While a site peer is absent or a range lacks a partner, each 32nd of the budget that the log grows starts a round** | Chosen. The copy is requested after about a sixth of the budget, at any rate, and the others release after half of their unpinned budget. All 6 runs keep two copies throughout. |

`CustodyScenarioTest.twoRunningServersKeepEachBatchWhileLogsTurnOver` fails without it.

## Open

No server waits for an answer before it releases. So a batch can have one present keeper, until the restoration reaches it, if:

- the others released it before the absence began, or are releasing that part of their logs just then;
- their budgets are much smaller than the custodian's, or the custodian is paused.

`log.custodyAudited` is false or `log.underReplicatedBytes` is positive for that time, and the manual tells operators to check both before they replace a disk.
