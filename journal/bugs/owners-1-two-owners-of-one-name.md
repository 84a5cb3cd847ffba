# owners-1: Two owners of one durable name locked each other out

**Found by** a reading of the code, and reproduced in the simulator.

**How it showed.** Two users created one name on the two sides of a split. After the heal, each got `NOT_AUTHORIZED` for its own subscription at every server without its copy.

**Cause.** An attachment or a deletion required that the caller owned every known copy of the name.

**Fix.** A user who owns some copy sees only its own. A server keeps one copy of a name, so one that has the other user's answers `UNAVAILABLE` and names the servers to use. A deletion leaves the other user's copies.

**Cost.** None.

**Test.** `DurableMergeScenarioTest.twoOwnersOfOneNameEachReadAndDeleteTheirOwn`, which fails without the fix.
