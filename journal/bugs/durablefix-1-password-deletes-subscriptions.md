# durablefix-1: a new password deleted a user's durable subscriptions

## Symptom

Found by an independent tester of the fixes for durable subscriptions and users, a model. `user add --replace` at a server that did not know the user
lost 10 of 10 unacknowledged messages. It was a regression of the fix for access-7.

## Cause

Each addition of a name that the server lacked drew a new generation from the clock, and every lower one counted as removed.

## Fix

The generation rises only after a removal that this server has delivered, or has seen as an edit of its file. It rises by one, so two sides that add
the user again agree.

## Cost

A user who left only the files of other servers keeps its generation.

## Tests

`UserChangesTest.passwordFromAServerThatLacksTheUserKeepsItsGeneration` and `additionAfterARemovalFromTheFileChangesTheGeneration`
