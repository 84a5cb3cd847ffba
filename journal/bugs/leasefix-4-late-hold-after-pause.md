# leasefix-4: A paused server still stored a late hold

**Found by** an independent tester of the MQTT fixes, a model. The fix of K13 was incomplete.

**How it showed.** After some pauses, a clean session's hold from the socket followed the release that its client had published elsewhere.

**Cause.** An I/O thread must notice the pause if it reads its socket before the node's thread runs. It compared the caller's clock with the node's, which has another origin, and so never did.
The barrier could also pass before the links were up again.

**Fix.** The time is converted. `PauseBarrier` waits up to 3 s for an answer from each site of the previous view, whatever the links' state. That part alone did not end the reproduction.

**Test.** `ClientSessionScenarioTest.pausedServerWaitsForItsLinksBeforeItPublishes` fails without the fix.
