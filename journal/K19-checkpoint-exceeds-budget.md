# K19: a checkpoint that grows fast takes the log past its budget (open)

## Symptom

Recorded by the developers; see [the accounting](exact-accounting.md#a-checkpoint-that-outgrows-the-free-space).

## State

No further fix has been tried. Encoding a checkpoint first, and holding appends until its size is free, should remove it. `bin/simulate
--disk-faults --retained --seeds 1..300` passes, but each change moves the schedules, so that proves nothing. No test shows it.
