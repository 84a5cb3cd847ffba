# client-3: a durable subscription stalled after a failover

## Symptom

Found by an independent tester of the client, a model. 29 of 100 subscribers stopped with no error (client-3a), and the command exited with 0 after 6,067 of 10,000 messages (client-3b).

## Cause

The server dropped `Credit` frames until the attachment was durable.

## Fix

It reserves the subscription before it attaches, and opens it afterwards.

## Cost

None.

## Tests

`DurableAttachmentTest.creditThatArrivesBeforeTheAttachmentIsDurableCounts`. The reproductions on real processes have no stall, and print 10,000 of 10,000.
