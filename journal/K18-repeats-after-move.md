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

## Why the remainder has no fix

A server across the cut receives the same bytes whether or not the app acknowledged on the other side. It must send the messages in the second case, so it sends
them in the first. Only a refusal until the heal avoids that, and an isolated site must keep working.
