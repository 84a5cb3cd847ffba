# storage-8: one failed read discarded the backlog of a durable subscription

## Symptom

Found by an independent tester of storage, a model. The scrub failed to read a batch once, and the peers had trimmed it. 10 s later the
history floor passed it, and the subscriber got 0 of 1,600 messages.

## Cause

`DamageRepair` gave a range up when no server offered it, without reading it again and whatever the pins.

## Fix

It gives up only a range whose bytes the last pass has read and found wrong. An I/O error never suffices. The floor also waits until the
durable subscriptions have reached the range.

## Cost

A stable batch in a sector that never becomes readable, and that no peer has, stays in `log.damaged` and stops readers until normal trimming
passes it.

## Tests

`ReadErrorScenarioTest.outageKeepsBacklogOfDurableSubscriptionThatNoPeerOffers` and `ioErrorsNeverTrimHistory` fail without the fix. On real processes,
`DurableBacklogTest.failedReadOfTheScrubDiscardsNothingOfTheOnlyCopy` repeats the first case.
With the second read, the proof of wrong bytes and the wait for subscriptions removed, that test fails.
