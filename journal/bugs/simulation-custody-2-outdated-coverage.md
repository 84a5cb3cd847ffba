# simulation-custody-2: a disk was reported as replaceable while only an absent server shared its baseline

**Found by** the simulator, in one of about 300 seeds with `--wipes`.

**How it showed.** `log.custodyAudited` was true. After the wipe, the server could not catch up until the absent one returned.

**Cause.** The survey of other servers' baselines was not repeated when this server's advanced, since the other custodian keeps each batch until it can offer a baseline.
That custodian was the absent server.

**Fix.** In a partial view, a baseline that has advanced since the survey needs a new one.

**Cost.** `log.custodyAudited` is false for a moment after a server leaves the view.

**Test.** `StateCopyScenarioTest.diskIsNeededUntilAReachableServerHasItsLatestBaseline`.
