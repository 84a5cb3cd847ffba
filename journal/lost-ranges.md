# Declaring a range lost

**Problem.** With both custodians destroyed, successors are held forever. Two cases differ: nobody ever received the range,
or others delivered and released it while one server was away. In the second case later batches of the stream still exist.

| Option | Why not |
|---|---|
| Close the stream at a sequence number | Discards the surviving later batches in the second case. |
| Write a placeholder batch and replicate it | Two different batches would have one name, and their boundaries need not match a late real copy's. |
| Declare while servers are absent | An absent server may hold the messages, and an operator cannot know. Retiring it first makes that decision explicit. |

**Chosen.** A control record that *permits* a server to pass over a range when it is next and missing. The server logs an
ordinary delivery record with no batch, so cursors, stability, checkpoints and recovery need no new state, and peers treat
the range like a released one.

- The declaration must come from a server that waits. From any other it would depend on the lost range itself.
- The operator names only the stream. All servers answer with their first surviving batch, so the range ends on a batch boundary.
- A lost first batch takes its opening frontier with it, and later batches omit what that implies. The record carries the
  opening frontier if any server knows it.
- A token can name a future position of an open stream. Declaring that would swallow real messages, so the writer refuses.
- A producer gap does not raise the producer's mark. That would turn a copy that is still in time into a duplicate. The
  declaration only waives the gap check. The first version looked only at the head of each held stream for the gap's messages,
  and would have missed an acknowledged one deeper in a held stream.
- The first version deadlocked in the second case. The retirement of the destroyed custodians follows the lost range, so the
  waiting server never delivered it and kept asking them. Answers now carry the roster changes that their senders have delivered.
- In that case no batch is held either, since a server fetches nothing past a gap. The status lists such a gap as `missing`.

## Copies that no reachable server knows

In about 1 of 3,000 seeds the simulated operator declared messages lost that still existed, and the checker reported P3. One side had
retired the only server of the other side, which needs no `--force`. That server had meanwhile added a second one and taken sends.
The first reaction was to make the simulated operator wait in that state, which only hid the fault.

| Option | Verdict |
|---|---|
| Merge both histories afterwards | Servers that passed over a first batch lack its opening frontier, and the others omit what it implies. Every compact frontier between them is then misread, in stability reports too. |
| Forbid a lone server to add one | A restart with a new cluster file has the same effect, and a cluster of two could not replace a server. |
| Require `--force` after any retirement without a drain | The operator's statement that the retired server is destroyed was true in these seeds. |
| Ignore retired servers after a declaration | Two of them would never learn of their retirement, and would go on acknowledging sends. |
| Require the cluster file, and ask its servers too | Chosen. No server starts without being in that file. The simulated operator declares at any time again, and any real loss still fails the seed. |

## Stability of a lost message

`awaitStable` completed for a message that no server had, since the stable frontier passes over the range. Failing for every token
that covers the range would fail for ever, because all later messages follow it. So a token that also covers the declaration is exempt.
A server that has the range could hear of its stability before it delivers the declaration, so reports count only between servers with
the same declarations, as with rosters.
