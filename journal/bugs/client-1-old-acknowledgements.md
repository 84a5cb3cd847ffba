# client-1: a recreated durable subscription took the old app's acknowledgements

## Symptom

Found by an independent tester of the client, a model. The new subscription got 0 of 200 messages, with no error.

## Cause

`Acknowledge` had only the name.

## Fix

The server sends the subscription's owner and generation at the attachment, and each acknowledgement repeats them. One that a deletion covers gets
`NOT_FOUND`. Equality is not required, since both sides of a split can create a subscription. An older client's acknowledgement takes the
identity of its connection's attachment. Without one, it is refused if the name was ever deleted.

## Cost

New client frames, from version 3.

## Tests

`DurableDeletionScenarioTest.appOfADeletedSubscriptionCannotAcknowledgeOrResumeItsSuccessor` and `clientWithoutIdentitiesCannotSkipMessagesOfASuccessor`.
The reproduction on real processes gets 200 of 200.
