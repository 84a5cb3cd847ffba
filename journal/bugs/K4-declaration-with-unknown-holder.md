# K4: a declaration can give up messages that exist (open)

## Symptom

Found in the project's own records. A force-retired server had stored messages with a server that it added across a split, and that an old cluster
file lacks. If it returns after the declaration, its messages are delivered without some predecessors.

## Cause

No reachable server knows the added one, or the lost stream's opening frontier. A server that is cut off looks like a destroyed one.

## Fix

A file that lacks a member of the roster is now refused, as it is certainly out of date. Each answer also names the servers outside the roster that its sender has a link to, and those must
answer too: a server that was connected again, but whose batches had not arrived, was not asked. Each server also reads its own cluster file again for its answer, and the servers that it lists must answer too. So one current file at any reachable server protects against an old one at the operator. Comparing the files' ages was the first idea, but they have no version, and asking the listed servers is exact. That is all the evidence there is. With the added server
unreachable, every reachable one is exactly as if the retired server had been destroyed with an unacknowledged batch. A second `--force` for a
silent retired server was rejected: every declaration after a destruction would need it, and it adds no knowledge. [Lost ranges](../lost-ranges.md) has
the earlier attempts.

Refusing while any server that was retired without a drain is silent was built. It made this bug's test pass, and failed all three tests of a declaration after a real destruction, such as
`serverThatMissedDestroyedBatchesPassesOverOnlyThose`: a destroyed server is silent for ever, so its successors would stay held. It was undone. Any rule has that effect. The reachable servers get only
a client's token from the other side, and that is a random stream id and a number whether the second copy is at a destroyed server or at an unknown one. Putting a digest of the roster into stream ids
was not built: it takes bits that keep ids unique, and says nothing for the ids of earlier releases. So a cluster file is the only evidence of such a server.

The order after a return cannot be repaired either. A returning message waits for too little only if the lost opening frontier names a predecessor that
was not delivered at the declaration. That one also precedes the successors that the declaration has released. So it is either delivered after them or
never, and the latter loses acknowledged messages that exist: usually all that the site sent in the split. Fetching the opening frontier from the returning
server was designed and not built, since each history that it would improve still has that violation.

## Cost

None.

## Tests

`LostRangeScenarioTest.declarationNeedsAnswerOfServerThatRetiredOneAdded` and `declarationAsksAConnectedServerThatTheClusterFileLacks`.
`declarationAsksAServerThatOnlyTheFilesOfTheServersList` has the servers' files. `declarationWithAnOldClusterFileIsRefused`, in which no reachable file is current, is expected to fail.
