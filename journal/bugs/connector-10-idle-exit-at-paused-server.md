# connector-10: --idle-timeout exited with 0 at a paused server

## Symptom

Found by an independent tester of the clients and connectors, a model. It had printed 1,684 of 20,000 messages.

## Cause

The client counts as connected for some seconds of silence.

## Fix

The command makes one round trip before it exits, and then waits as long again for events.

## Cost

A round trip and 50 ms at the exit.

## Tests

`CommandLineTest.idleTimeoutFailsWhileTheOnlyServerIsPaused`, and the reproduction on real processes.
