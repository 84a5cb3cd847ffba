# K27: a producer's gap could not be declared beside 4,096 held batches

## Symptom

Found in the project's own records.

## Cause

A server read at most that many headers for one query, and then answered that it might have the message.

## Fix

It answers that it is still searching, and continues at the next repetition of the query. The command waits for as long as a server does so.

## Cost

A search covers 8,192 batches a second.

## Tests

`LostRangeScenarioTest.producerGapIsDeclaredBesideThousandsOfHeldSharedBatches`
