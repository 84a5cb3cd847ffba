# logfix-2: an offline durable subscriber stalled other readers at a corrupt batch

## Symptom

Found by an independent tester of the fixes to the log and the client limits, a model. With wrong bytes in a stable batch and a durable
cursor before it, another subscriber got 8 of 1,600 messages and no error.

## Cause

The history floor waits for the durable subscriptions since the fix of storage-1, and only the floor told a reader that a batch is gone.

## Fix

That of [logfix-1](logfix-1-unreadable-sector-stalls-readers.md): the reader ends with an error that names the batch.

## Cost

Other readers cannot pass the batch until the offline subscription has reached it or is deleted.

## Tests

`DurableBacklogTest.corruptBatchInTheBacklogEndsOtherReadersWithItsName`, and those of logfix-1.
