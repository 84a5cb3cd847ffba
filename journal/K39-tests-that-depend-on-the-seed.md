# K39, K40, K41, K42: tests that depend on the seed, or were weakened (open)

## Symptom

Found by a review of the tests, by a model. Some simulated tests fail at other seeds (K39). Some were changed after they had failed (K40;
see [the review](fault-test-review.md)). The audit exempts 42% of the deliveries from P6 (K41). On fewer than 4 cores `bin/test` leaves out
the tests tagged `long` (K42).

## Done

`FailoverScenarioTest.degradedServerLosesItsRolesAndSlowsNobody` needed five samples with a link, and got them by chance. It now samples
until it has them, with the same assertions.

## State

Two tests are close to their limits. At seeds 1 to 4, `AdmissionScenarioTest.excessLoadIsLimitedToWhatMostSubscribersTake` failed once with
0.2.0 and once during the work on 0.3.0, each time with 11 late messages of 1,080 where 10 are allowed. `SlowHostScenarioTest` allows a
merge with slow hosts 1.25 times the time of one without: 0.2.0 took 1.12 to 1.17 times, and that later code 1.10 to 1.28 times, because its
merge on equal hosts was faster.

`gatewayFetchesDroppedBatchesAgain` fails at 15 of 24 seeds with 0.2.0, and `sendsResumeDuringMergeAsSoonAsTheirSpaceIsFree` failed at 6 of 16
during the work on 0.3.0. `bin/simulate --seed 210048 --overload` failed once with no recovery in 14 s (K29). None was traced.

Nothing was done about K40, K41 and K42.
