# resendfix-3: A restart forgot a held hold

**Found by** an independent tester of the fixes for resends, a model.

**How it showed.** A server acknowledged a hold as held, restarted, and took the release. The hold was in the state after the heal.

**Cause.** The list of [retained-8](retained-8-release-misses-held-hold.md) was only in memory.

**Fix.** After a start the server reads its site's held batches. Until then it refuses retained sends as `catching_up`, and gives an outbox no token.

**Test.** `ResendScenarioTest.releaseRemovesAHeldHoldAndOtherSubjectsDoNotWait`, with a restart.
