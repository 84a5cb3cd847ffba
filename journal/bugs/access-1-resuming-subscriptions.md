# access-1: 1,000 resuming subscriptions crashed a server

## Symptom

Found by an independent tester of access and limits, a model. Each resumed at another cursor in a history of 1 MB messages. The server ran
out of direct memory in 2 s.

## Cause

An empty queue always had space, so each subscription kept a batch however far the total was exceeded.

## Fix

Batches that were read from disk have a hard total of two buffers, and readers take turns for it. Batches from the cache are shared, so live
subscribers do not wait. A stalled subscription gives its queue up after 1 s. One with views cannot, so it ends with `limit_exceeded` if the
total is full. At first a turn still read 8 MiB, which served one stalled subscription each second in the test; a turn is now 512 KiB once
half of the total is used.

## Cost

Many stalled or slow readers of history delay the others.

## Tests

`ClientMemoryTest.resumingSubscriptionsTakeTurnsWithinTheTotal`.
