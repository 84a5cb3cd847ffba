# K20: five wrong values in the status

Found during development.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A lag under 0.6 s for a subscriber that was millions of messages behind | A message of another view had no age. | It counts from its delivery here, which `ExposureTimes` keeps to 3% of the age. | `SubscriptionLagTest.lagBehindMessagesOfAnotherViewCountsFromTheirDelivery` |
| `log_filling` at 221 MiB of 6 GB, 14 s into a load | Before its first acknowledgement, a durable subscription pins like an abandoned one. | That forecast needs a minute of growth, or a 16th of the limit. No rule tells the two apart earlier. | `FillForecastScenarioTest.startOfALoadPredictsNothingBeforeTheFirstAcknowledgement` |
| Too few `pinnedBytes` after a restart | The indexes are read in the background. | Until then the value reads "at least", and the metric has no sample. | `StatusScenarioTest.restartedServerSaysWhetherItHasCountedThePinnedBytes` |
| A moved server's old address | The roster had the address of the cluster file or of the addition. | The status shows the address that the server last published. | `LiveConfigurationTest.movedAndAddedServersAreReachedWithoutARestartOfTheOthers` |

**Not reproduced:** a `heldCount` of 1 when all was stable, seen in one audit whose data is gone.

**Cost.** A map of under 2,000 times. The warning of an abandoned subscription comes up to a minute later. The lag of backlog that was delivered
before a restart counts from that restart.
