# time-8: A subscriber that resumed in the spill files stalled its server

**Found by** `bin/audit-local --minutes 10 --log-budget 512MiB --seed 713377010`, in two of three runs.

**How it showed.** MQTT sessions that were minutes behind moved between servers. Those servers stalled for 3 to 10 s and left the view, also after the load had ended.

**Cause.** A reader that enters the spill files checks which duplicates its cursor covers. Each check searched all streams that were opened since, in part from the archive,
in one task of the protocol thread. 15 of the 22 thread dumps that were in such a search had this caller.

**Fix.** One search covers all duplicates (`StreamTable.expandUpTo`), with the same result.

The reader also made such a search for each spilled message, which 4 of those dumps showed. It now makes [one for each read](../spill-index-on-disk.md).

**Cost.** None.

**Test.** `SpillScenarioTest.cursorImpliesManyDuplicatesInOneSearchOfTheStreams` counts 25,133 visits without the fix, and 7,685 with it. `readOfSpillFilesSearchesNoStreamsForEachMessage` covers the messages.
