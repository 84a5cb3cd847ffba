# resendfix-2: A refusing server got a new producer held at the next one

**Found by** an independent tester of the fixes for resends, a model.

**How it showed.** In a split, a lone server refused a new client. Its messages were then held at the other site until the heal.

**Cause.** The first fix of [ordering-8](ordering-8-failover-overtakes-cause.md) kept each server's frontier in a run's token, even if the run had no copy there.

**The fix was undone.** The next server's frontier replaced the first one's, so a release overtook a hold that the refusing server had delivered. That is worse
than holding an app that crosses a cut. The token has both frontiers.

**Test.** `ProducerStateTest.aRefusedRunFollowsBothServers`.
