# simulation-3: A deletion can wait for a value that only a lost disk had

**Found by** a developer, a model, with seed 850125 of `--disk-faults --retained`.

**How it shows.** A server writes a held value, and restarts alone before a second server has it. It names that value in the frontier for a deletion, and refuses the send. The client
continues at another server, and the first disk is lost. The deletion and the app's later messages are acknowledged, and held with the reason `lost`.

**Cause.** The scan of [resendfix-3](resendfix-3-restart-forgets-held-hold.md) lists all held values on the disk, since no record says which ones were acknowledged.

**Not fixed.** The lone server has the same disk whether the second copy arrived or not. Leaving such values out, or giving no answer, would let a release precede an acknowledged hold, which is worse
than a wait that `log declare-lost` ends. A fix is possible: a journal record before each acknowledgement of a held value, with a rule for data of 0.2.0 and for a full log. It was not built.

**Test.** `ResendScenarioTest.deletionDoesNotWaitForAValueThatOnlyADestroyedServerHad`, an expected failure.
