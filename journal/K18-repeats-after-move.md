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

The same holds for a subscription that is older than the cut, with a copy on each side. Each copy must go on alone when the other's server has failed, and cannot tell that from a cut.

That second argument assumes the present two copies. An owner with [witness quorums](session-quorums.md), as MQTT sessions have, would end the repeats of every subscription that both
sides know: one side would refuse the app until the heal. So only the first case has no fix. The quorums were not built or tried. With them an app could not move to another site while its own is down.
A client that keeps running names its own cursor, and repeats nothing.
