# gaps-1: The records of producer gaps never expire (open)

**Found by** a reading of the code, and reproduced in the simulator.

**How it showed.** A named producer continued across three splits without a token. After all was stable and the server had restarted, it still had three records of each of two kinds.

**Cause.** [causal-4](causal-4-token-across-a-gap.md) keeps a `GapStart` for each gap, and [ordering-3](ordering-3-tokens-across-a-gap.md) a `GapPredecessor`. Both are in the heap and in every checkpoint. By their
formats they take about 30 bytes and 10 bytes plus a token in a checkpoint. Producers that keep their tokens or stay on their side add none.

**Fix.** None was built. Tokens stay valid for ever, so dropping a `GapPredecessor` makes ordered messages compare as concurrent again. It would have to move into the [stream archive](../stream-archive.md).
A `GapStart` could go once its stream is in the common past and the saved retained state has no earlier value of its producer. That alone leaves the growth, and a mistake in it would make servers disagree on the state.

**Cost.** None.

**Test.** `NamedProducerScenarioTest.stableGapsLeaveNoRecordsInCheckpoints` is expected to fail.
