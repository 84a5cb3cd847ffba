# core-8: the scrub started over at each restart

## Symptom

Found by an independent tester of the core, a model. With a restart every 25 s, a flipped bit in the ninth segment was not found in 125 s.
From 68 GiB on, a pass takes a day.

## Cause

Its position was only in memory.

## Fix

The file `scrub` has the current segment. A journal record for each segment was rejected, since it would grow an idle log.

## Cost

One unsynced write for each scrubbed segment.

## Tests

`DamageTest.scrubContinuesAfterEachRestart`.
