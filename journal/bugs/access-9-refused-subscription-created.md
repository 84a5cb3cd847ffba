# access-9: a refused durable subscription was created

## Symptom

Found by an independent tester of access, a model. A request with 1,100 filters failed, and its copy filled the log.

## Cause

The limits were checked after the attachment.

## Fix

That of [client-3](client-3-lost-credit.md): the reservation comes first.

## Cost

None.

## Tests

`DurableAttachmentTest.refusedRequestCreatesNothingAndOldAppAcknowledgesNothing`.
