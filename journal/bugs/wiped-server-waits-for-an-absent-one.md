# A wiped server waited for a batch that no present server had

**Open.** `RecoveryTest.fullLogsSurviveSuccessiveWipesWhileOneServerIsAbsent` failed once at ef88eaf4, in the whole suite, and then passed 7 runs of 7 alone. The test is unchanged.

**How it showed.** With site1-4 down and the other logs full, site1-1 was wiped. It then waited 110 s for a holder of sequence number 14 of the first stream. Only 3 messages were stable.

**Likely cause, not confirmed.** The test kills site1-4 without waiting for stability. A batch from just before the kill can have site1-1 and site1-4 as its custodians, and the other two release it when their logs fill.
Its replacement then catches up only when site1-4 returns, as the manual says. We could not inspect site1-4's directory, so **a loss is not excluded**.

**Next.** Keep the directories of a failed run, and look for that batch at site1-4. If it is there, either the test must establish that nothing is shared only with the absent server, or the present custodian must copy such batches before the others release them.
