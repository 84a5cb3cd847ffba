# An interrupted finalization still raised the feature level

**Found by** the [independent check of 0.4.0](../check-of-0.4.0.md).

**How it showed.** `upgrade finalize` waited for a stopped server of 0.3.0, and printed that nothing had changed yet. It was killed, and that server was started with the new release.
A second after that start the cluster had level 2, which ends the option to roll back.

**Cause.** A server drops an operation 10 s after its last poll, and ran it until then. An earlier check had the same steps, but its server presumably took longer than that to start.

**Fix.** The finalization publishes its prepare record only in a step that directly follows a poll.

**Still open.** `roster retire` and `log declare-lost` also run for up to 10 s after an interruption. The manual says that a change which they have started continues.

**Test.** `FeatureLevelScenarioTest.finalizationThatIsInterruptedBeforeTheLastUpgradeChangesNothing` fails without the fix.
