# time-5: a chain of held messages takes one round of grants for each link

## Symptom

Found by a developer, a model, in a trace of the grants of `bin/audit-local` ([K32](K32-delays-under-load.md)). Its named producers move across a split
without a token every few seconds. After the heal, their messages were delivered one side stream at a time, although all had arrived.

## Cause

Each such move opens a side stream that waits for the previous one. A side stream gets a grant only once nothing else blocks it, and a grant takes 0.1 to 0.3 s to pass through the view.
In the simulator 40 moves take 5.1 s.

## Fix

Since [one rate paces a view](../one-rate-for-a-view.md), a grant says only that the sites have a batch, so all side streams have theirs in advance. With a window for each stream, no fix had been found. Granting all side streams in advance would release any amount of held messages at once, and overrun slow subscribers. One batch of each does not
shorten a chain of longer streams. The window would have to be divided in the order of the dependencies.

## Test

`DelayBoundScenarioTest.chainOfHeldMessagesIsDeliveredPromptlyAfterTheHeal`.
