# A filtered durable reader failed when the floor passed it inside a record

**Symptom.** `DurableCursorAheadScenarioTest` got no batch for an event at some seeds. A server reports that as `UNAVAILABLE`. Nothing was lost, since the spill files had the message.

**Cause.** The floor may pass a filtered copy's reader, which noticed that only when it read the next journal record. A record has many batches, and the remaining ones could be freed meanwhile.

**Fix.** `DurableReader` checks each event against the floor, and continues in the spill files from the cursor before it.

**Open.** A batch can still be freed during its read from disk, with the same error.

**Test.** `SpillScenarioTest.readerThatTheFloorPassesInsideARecordContinuesInTheSpillFiles`
