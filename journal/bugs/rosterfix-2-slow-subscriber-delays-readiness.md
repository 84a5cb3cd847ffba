# rosterfix-2: a slow subscriber delayed its server's readiness

## Symptom

Found by an independent tester of the fixes to starts and the roster, a model. A restarted server that had missed 300,000 messages refused
sends for as long as its subscriber took to read them. 0.2.0 was ready after 2.1 s.

## Cause

The fix of liveness-2 paced a server that is not ready, and not only by its leader's grant: also by its own, which follows its subscribers.

## Fix

Until it is ready, only what the leader holds back counts.

## Tests

`CatchUpScenarioTest.slowSubscriberOfAStartingServerDelaysNoReadiness`.
