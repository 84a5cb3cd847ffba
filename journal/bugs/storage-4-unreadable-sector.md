# storage-4: one unreadable sector kept a server down

## Symptom

Found by an independent tester of storage, a model. With EIO in one sector of an index, or of a batch after the newest checkpoint, the
server exited and failed at every later start.

## Cause

Only reads of batches turned an error into damage.

## Fix

An unreadable index block counts as damaged, and the index is rebuilt. Scans go through `SalvagingReader`, which reads zeros for a sector
that fails twice between successful reads of its neighbours, up to 16 in a read. Such a segment has no torn tail, is never taken for a
spare, and takes no further append.

Treating every error as invalid bytes was rejected. During an outage a start would take the log for a torn tail and overwrite it, and a
lookup would take journal records for lost. So an outage refuses the start, and stops a server whose index and segment are both unreadable.

## Cost

If such a sector has record headers and becomes readable after the next checkpoint, this server does not use those records again. It has
fetched their batches from its peers.

## Tests

`DamageTest.rebuildsAnUnreadableIndex` and `startsWithAnyUnreadableSectorAndOverwritesNothing` fail without the fix.
`refusesToStartDuringReadOutage` guards the other side.
