# core-3: one flipped bit in a checkpoint stopped the donor of a baseline

## Symptom

Found by an independent tester of the core, a model. A running server had a flipped bit in a checkpoint file, and reported no damage. When
its peer's disk was replaced, it exited at the request for its baseline and refused every later start.

## Cause

The baseline was read from its file for each request, and nothing scrubbed those files.

## Fix

`CheckpointStates` keeps the listed states in memory, serves baselines from there, and writes a damaged file again in each pass of the
scrub. Writing a new checkpoint instead was rejected: it cannot become the baseline until the wiped server has caught up.

## Cost

Up to 64 MiB of heap, or the oldest and the newest state if they are larger. A start before the scrub has come round is still refused.

## Tests

`DamageTest.runningLogServesADamagedCheckpointFromMemoryAndRepairsItsFile`.
