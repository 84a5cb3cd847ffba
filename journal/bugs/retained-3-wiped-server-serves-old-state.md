# retained-3: a wiped server served an old state

## Symptom

Found by an independent tester of the retained state, a model. A wiped server that was cut off during its catch-up listed a hold that had long been
released.

## Cause

A server that reaches nobody became ready for reads, whatever its log had.

## Fix

It stays unready until its [first catch-up](operator-4-ready-with-empty-log.md), also after a restart.

## Cost

Such a server answers no read of the state.

## Tests

`EmptyDiskScenarioTest.wipedServerThatIsCutOffStaysUnreadyAcrossARestart`
