# client-6: an old client resumed into the recreated subscription

## Symptom

Found by an independent tester of the client, a model. A suspended app continued after the deletion, and acknowledged all 201 messages of the new subscription.

## Cause

A resumption was a `Subscribe` with a cursor and the name.

## Fix

`ResumeDurable` repeats the identity, as in [client-1](client-1-old-acknowledgements.md). A server that knows another generation, and not this one, answers `UNAVAILABLE`.

A client of 0.2.0 cannot be told from an app with its own cursor. It is refused where the harm is certain: the name was deleted, the present
subscription has no acknowledgement, and the cursor is past its start. Refusing all such clients was rejected, since they could never fail over on a reused name.

## Cost

An older client can still resume into a successor that has acknowledgements. The changelog asks for its upgrade.

## Tests

`DurableDeletionScenarioTest.appOfADeletedSubscriptionCannotAcknowledgeOrResumeItsSuccessor`. The reproduction on real processes gets 201 of 201.
