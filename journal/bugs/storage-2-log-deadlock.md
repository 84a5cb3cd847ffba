# storage-2: a healthy log stopped at two thirds of its budget

## Symptom

Found by an independent tester of storage, a model. After about 900,000 small messages of 115 names, three servers with 64 MiB neither
stored nor refused, and acknowledged messages stayed undelivered, also after a restart.

## Cause

Eight spare segments were kept while the files were small, although the space for merging the marks was reserved and not on disk. The
reserve for unwritten marks took up to 3 segments more. Free bytes reached 0 with the history at its minimum and the pinned bytes below the
limit.

## Fix

The number of spares follows the reserved bytes too, and the surplus is deleted. A checkpoint is due when unwritten marks take the space of
appends. If a batch still has to wait and nothing is in progress, the history is trimmed below its minimum; when none is left, sends are
refused. Digests also shrank; see [ordering-6](ordering-6-digests-in-an-absence.md).

## Cost

`cursor_trimmed` within the promised half of the budget, where the log would otherwise stop.

## Tests

`DigestStorageTest.sparesLeaveTheLastFreeBytesToAppends` and `DigestScenarioTest.logThatIsFullOfDigestsRefusesAndDeliversAllThatItStored`.
The reproduction stores and delivers 1,280,000 messages with 13 MiB pinned.
