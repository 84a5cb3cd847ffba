# timefix-2: a fast subscriber predicted a lag of 900 ms, and slowed merges

## Symptom

Found by a developer, a model, in a trace of the grants of `bin/benchmark merge` and `bin/audit-local`. The lag of fast subscribers jumped
from 0 to 900 ms, and the grant's window fell from 12 MiB to under 1 MiB.

## Cause

The fix of [liveness-5](liveness-5-merge-overruns-subscriber.md) measured the listener's pace from the arrival of an event. A live event
has one or two messages, so the wake-up of the listener's thread counted as their cost, and was multiplied by the hundreds of messages in a
batch of backlog. The server keeps a report for as long as its lag, and a client without lag sent none that would replace it.

## Fix

The pace counts only the time in which the event is processed. A prediction is replaced when the queue is empty.

## Tests

`LagEstimatorTest`: `wakeUpOfTheListenerThreadIsNoCostOfEachMessage` and `wrongPredictionIsReplacedWhenTheQueueIsEmpty`.
