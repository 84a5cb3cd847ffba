# K18: a durable subscription repeated acknowledged messages

## Symptom

Found by the project's own records. After a move or a wipe it continued from a cursor that was up to a second old.

## Cause

An acknowledgement was on one disk until the next published record.

## Fix

`CursorExchange` sends the cursor to the other copies' servers, and `acknowledge` waits until one has synced it. An attachment first asks them all.
Control records were rejected for this: a full server cannot publish one, and its app could then never finish an acknowledgement.

**Open:** across a cut, an acknowledgement that was not seen looks like none. Waiting for the other side would stop an isolated site, so an
unreachable server is left out, and so is one that has not answered in 2 s.

## Cost

A round trip and a second sync for each group of acknowledgements, and a round trip for each attachment.

## Tests

`DurableFailureScenarioTest.movedAppRepeatsNothingThatItHasAcknowledged` and `acknowledgementOutlivesTheDiskThatTookIt`.
`appThatCrossesACutRepeatsNothingThatItHasAcknowledged` is expected to fail.

## Why no fix is complete

Take a cut between sides A and B, and two runs. In the first, an app creates a subscription at A after the cut, acknowledges message m, restarts without its cursor and
attaches at B. In the second, the app has only ever been at B, and creates the subscription there. B receives the same bytes in both. An isolated side must keep working, so B
must send m in the second run, and therefore repeats it in the first.

The same holds for a subscription that is older than the cut. Let its app be attached at A when the cut comes. In the first run the app is on side A, acknowledges m there, and
restarts on side B. In the second it runs on side B, and had reached A over the link that is now cut. It never got m, and restarts where it is. B again receives the same bytes in both.

- In the second run the app has never left its side, and each isolated group must keep working. So B must serve it, and must send m, which is not acknowledged.
- In the first run, A is an isolated group too. It must complete the acknowledgement without B, or its app stops and its log fills.

So B repeats m in the first run. This covers an owner with [witness quorums](../session-quorums.md), leases and any other placement of copies: each ends the repeat by refusing the app at B, and so
stops the second run until the heal, or for ever if A is destroyed. Such a rule was therefore not built. `appThatNeverLeavesItsSideOfACutIsServed` is the second run. The promise that a server
delivers each message once is kept, since B sends m for the first time.

A client that keeps running names its own cursor, and repeats nothing.
