# environment-6: the client needed a name server to fail over, and tried one address

## Symptom

Found by an independent tester of the environment, a model. 100 of 450 messages had no outcome (environment-6a), and a name with a dead first address never connected (environment-6b).

## Cause

`Transport` looked up one address at each attempt.

## Fix

`ServerAddress` looks up every listed name at the start, keeps the last answer, renews it in the background, and takes the next address after a failure.
Servers still use only the first address of a peer's name.

## Cost

The first attempt after a change of a name uses the old address.

## Tests

`ServerAddressTest`, and both reproductions on real processes.
