# runbook-7: a cursor that covered lost messages resumed with no notice

## Symptom

Found by an independent tester of the operator's tools, a model. After a restore and `log declare-lost`, a cursor from after the backup resumed with
neither an error nor a `lost` event.

## Cause

A subscription omitted the losses that its cursor covered, taking that to mean that they had been reported.

## Fix

A loss is omitted only if the start cursor also covers its declaration. Failing the subscription was rejected: a durable subscription or an MQTT
session with such a cursor could never continue.

## Cost

None.

## Tests

`LostRangeScenarioTest.cursorThatCoversLostMessagesGetsTheNotice`
