# custody-1: healthy servers had no common view beside two full ones

## Symptom

Found by a developer, a model, in `DurableBacklogTest`. A durable subscription had filled two of four servers, one of them the leader. The other two
delivered everything, but each stayed in a view of its own for the 90 s of the wait.

## Cause

A view has the servers that are in sync with their leader. Both full servers stopped at the same message, so the leader was not isolated by its lag. Its
delivery lag ejects it only in the seconds in which the messages count as live, and not in an overloaded site. The run shared its cores, so we infer
that it missed those seconds.

## Fix

A leader with a full log hands over when the followers that have space and are 3 s ahead would form a view of at least its size.

## Cost

The full servers are then in views of their own until they catch up.

## Tests

`DurableFailureScenarioTest.serversWithSpaceFormAViewWhileTheirLeaderAndItsPartnerAreFull` fails without the fix.
