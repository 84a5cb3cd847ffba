# Old streams on disk

**Problem.** Every stream that ever existed had an entry in memory and in each of up to 14 checkpoints. The baseline and the
history floor were fully expanded frontiers, so each advance of either walked all streams. This was known from the code; no
run was long enough to show it.

| Option | Verdict |
|---|---|
| Forget trimmed streams | An old token would look like one from an unreachable server, and its message would be held for ever |
| Archive a stream once it is stable | Subscriptions, pins and the reclaimer use every stream of the retained log several times a second, and would evict the cache |
| Archive it once the baseline and the floor cover it | Chosen. Memory follows the retained log, as the manifest's summaries already do. |
| Store states as entries of the producer marks | A state has no fixed size, and a start reads all marks |
| A second table with the marks' runs and merges | Chosen. It commits with each checkpoint, so a baseline has an archive that matches it. |

## Decisions

- **Baseline and floor are positions of each stream**, like the stable one. An expansion stops at a stream that already has
  the position, so an advance touches only what changed.
- **A stream's generation** is one more than the highest in its opening frontier. A comparison stops below the lowest
  generation of its tokens. The journal index of the first delivery would have needed no new field, but all adopted streams
  share one.
- **A file of streams has no index in memory.** Ids are random, so an interpolation search finds the block. Only a new or
  an old stream is looked up, and misses are cached.
- **Evicted states are weakly referenced.** Feeds, fetches and queues keep references to states. Asking each of them before
  an eviction would break with the next such part. A state is reset at its eviction to what the archive would return, so
  garbage collection cannot change a simulation.
- **An adoption stages the archive in the journal**, like the marks. It must then set every position of every stream: an
  expansion stops at an archived stream, and would never reach a resumed stream behind it. The adopted baseline position can
  be ahead of this server's own baseline, so an offer is checked against the checkpoint's frontier.

Comparing an old token with a new one is still linear in the streams between them. Storing a full expansion every so many
generations would bound that, at a cost in space that is quadratic.
