# retained-10: at a full quota, releases were refused

## Symptom

Found by an independent tester of the retained state, a model. 14 of 20 releases were refused as `retained_quota`, because a later hold
shared their run.

## Cause

A run is refused as a whole.

## Fix

The client splits a run on that refusal, as it does for a reused number. Crediting a run's deletions was rejected, since concurrent runs
could each claim the same bytes. For MQTT the server halves a refused run until its first message is the refused one.

## Cost

One more round trip before a refusal. A client of 0.2.0 still refuses the whole run.

## Tests

`ProducerStateTest.aReusedNumberOrFullQuotaRefusesNoEarlierMessageOfItsRun` and `RetainedResendTest.quotaRefusesNoDeletionBecauseALaterValueSharesItsRun`.
