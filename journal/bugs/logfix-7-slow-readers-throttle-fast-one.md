# logfix-7: many slow readers of history throttled a fast one

## Symptom

Found by an independent tester of the fixes to the log and the client limits, a model. Beside 125 slow readers, a fast one got 258 of 400
messages of 1 MB in 40 s. In 0.2.0 the server exited.

## Cause

Readers of history share a total, and a slow one keeps its part for 1 s before it is freed.

## State

Open. No fix has been tried.

## Tests

`SlowHistoryReaderTest.slowReadersOfHistoryDoNotThrottleAFastOne` is expected to fail. It needs real processes, since the simulator has no client sessions.
Beside 150 slow readers the fast one got 14 of 200 messages in 10 s, and beside 5 it got all in 2 s.
