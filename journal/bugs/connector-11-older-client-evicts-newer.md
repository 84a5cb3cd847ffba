# connector-11: an older durable subscriber ended the newer one

## Symptom

Found by an independent tester of the clients and connectors, a model. The old process returned to its first server, and its replacement exited with `CONFLICT`.

## Cause

A resumption counted as a new attachment.

## Fix

A first attachment gets a number from the server's clock, above that of the present one. A resumption repeats it, and gets `CONFLICT` if it is lower.

## Cost

With wrong clocks, the older of two clients from different servers can stay. No message is lost by that.

## Tests

`DurableFailureScenarioTest.olderClientThatResumesDoesNotEndTheNewer`, and the reproduction on real processes.
