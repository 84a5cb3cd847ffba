# storage-7: read errors made a compaction delete acknowledged messages

## Symptom

Found by an independent tester of storage, a model. One of five servers was absent, and reads of segments failed for 8 s at the others. The
returning server stopped at 774 of 4,700 messages, and no directory had five of the ranges. No byte was damaged.

## Cause

A failed read looked like wrong bytes. The compaction left that batch out, committed, and freed the source. A damaged batch also stayed
hidden until the next start, since nothing read it again.

## Fix

A compaction commits only if each kept batch is in the new file, or synced in a segment that no other job is replacing. Otherwise the
segment counts as pinned, and is tried again after 0.1 to 16 s. `DamageRereader` reads every damaged batch again each second, which makes it
visible and resumes its custody.

Wrong bytes can pass too, so the same holds for an index that was rebuilt with fewer batches than its summary counts: no compaction or index
repair commits it. A checkpoint then extends the index with a directory of invalid blocks, which sends each lookup to the segment. `log
declare-lost` counts a hidden batch as stored until a read has shown wrong bytes.

Retrying inside the log until the compaction succeeds was rejected: a segment that is being compacted takes no repair and no custody. A
hidden batch above the received prefix is still dropped, since no server relies on it and no repair would ever release its segment.

## Cost

One pinned segment for each unrepaired fault, and at worst `budget_full`. With the outage, the reproduction stored 3,743 of 4,700 sends and
delivered all of them everywhere. Its control stored 4,502.

## Tests

`DamageTest.compactionDuringReadOutageLosesNoBatch`, `checkpointDuringSilentReadOutageLosesNoBatch` and
`ReadErrorScenarioTest.outageAtAllCustodiansDuringCompactionsLosesNothing` fail without the fix.
`compactionReportsADamagedBatchAndDoesNotCopyIt` expected the damaged batch to be dropped at once, and now expects that after its repair.
