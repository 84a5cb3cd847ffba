# K39, K40, K41, K42: tests that depend on the seed (open), or were weakened

## Symptom

Found by a review of the tests, by a model. Some simulated tests fail at other seeds (K39). Some were changed after they had failed (K40;
see [the review](../fault-test-review.md)). The audit exempts 42% of the deliveries from P6 (K41). On fewer than 4 cores `bin/test` leaves out
the tests tagged `long` (K42).

## Done

K40 and K42 are in [the review](../fault-test-review.md#changes-since-020-and-the-remaining-weakened-tests-k40), and K41 has [its own file](K41-audit-exemptions.md).

| Test | Cause | State |
|---|---|---|
| `sendsResumeDuringMergeAsSoonAsTheirSpaceIsFree`, 5 of 10 seeds | Sends resume 4 segments below the limit, which is the space for held backlog. Backlog that was already held counted as pinned too, so a server often waited for one more baseline. | Held backlog counts once. The unchanged test passes 12 of 12 seeds. |
| `gatewayFetchesDroppedBatchesAgain`, 8 of 10 seeds | The test was wrong. It also dropped the batches that the gateway relayed, and the child then rightly fetched for itself for 5 s. | Two cases drop only the gateway's batches, with the same assertions. A third drops any, with the same latency, and checks the gateways after those 5 s. Both with 5 batches pass 24 of 24 seeds. |

`FailoverScenarioTest.degradedServerLosesItsRolesAndSlowsNobody` needed five samples with a link, and got them by chance. It now samples
until it has them, with the same assertions.

## Open

These pass at their own seed. None of their failures lost or misordered a message.

| Test | Failed seeds | Cause |
|---|---|---|
| `slowHostsDelayNeitherTheMergeNorTheLiveTrafficOfTheOthers` | 2 of 6, with ratios of 1.27 and 1.34. With range fetch 2 of 40, seeds 41 and 43, so the search starts at 41. | The slow hosts are ejected within 1 s. The other four of a site then relay for five, and their processors limit the merge, so the ratio is probably near the test's limit of 5/4 by construction. |
| `degradedServerLosesItsRolesAndSlowsNobody`, with jitter | 3 of 32 | The degraded server was a gateway in 6 samples with a link, where 3 are allowed. They came from three short contacts with its site. It keeps a remote parent for at least 1 s, and such a contact is shorter. Only its own copy is affected. |
| `absentServerCatchesUpInsideItsOwnSite` | 3 of 24 | Hashing [11 chunks to four servers](../exact-accounting.md#third-copies-in-a-site-with-an-absent-server) can exceed a quota. Third copies are best effort. |

`SeedVariationScenarioTest` has an expected failure for each, which searches for a failing seed. At a further one of the 24 seeds, the last test
passed with its rule disabled, where it requires a violation.

`--full-logs --seed 910161` at d8fd6109 also misses the 30 s. A server that was alone in its view merged at 14 KiB/s for 15 s, at a congestion of 295%, after it had resent unacknowledged runs. It then waited for the search for a damaged batch, which takes 10 s.

So does `--full-logs --seed 930008` at 58e3760f. Two servers waited 34 s for the merge rate, while the others' logs were full. We did not check whether it ends.
