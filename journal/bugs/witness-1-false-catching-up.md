# witness-1: A session without witnesses was refused as `catching_up`

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** Two servers of a site of three were killed 0.5 s apart. The sessions of the third got `catching_up` at every server, with no server named, although nothing was catching up.

**Cause.** A refusal looked for an absent witness only if the owner was retired.

**Fix.** It names an unreachable witness, as `session_unreachable`, whenever the quorum is out of reach. The wait itself is part of [K26](K26-waits-without-outcome.md): the witnesses could be cut off together and have taken the session over.

**Cost.** None.

**Test.** `SessionQuorumScenarioTest.refusalNamesAWitnessWhileTheOwnerRunsWithoutAny` fails without the fix.
