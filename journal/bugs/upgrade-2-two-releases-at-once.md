# upgrade-2: An upgrade in two halves repeated QoS 2 messages (not a bug of the procedure)

**Found by** an independent tester of the upgrade, a model.

**How it showed.** After a cut, two of four servers ran 0.3.0 for 8 s while the others ran 0.2.0. In 3 of 5 runs, sessions got 6 to 83 duplicates, out of order. In one run two also lacked a message, which was not traced. With all servers stopped first, the same faults passed.

**Cause.** Inferred, not traced: the servers of 0.2.0 take a session over without witnesses, and refuse the connections of the others, which later resume an older state.

**Fix.** None is possible in 0.3.0, which cannot reach those servers. The procedure already stopped every server first, and now gives this reason.

**Test.** None. `bin/upgrade-run` follows the procedure.
