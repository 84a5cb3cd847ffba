# environment-4: a checked exception or a failed thread start stalled the client

## Symptom

Found by an independent tester of the environment, a model. 3 of 20 messages (environment-4a) or 1 of 20 (environment-4b) arrived, with no error and no more outcomes.

## Cause

`SerialExecutor` counted a task that no thread was running.

## Fix

Callbacks and the connection thread catch `Throwable`. The client's executor takes every task, and the ticker retries one whose thread did not start. An interrupt ends only the present connection.

## Cost

None.

## Tests

`SubscribingTest.aCheckedExceptionOfTheListenerIsReported` and `aCallbackWaitsUntilAThreadCanBeStarted`, and both reproductions on real processes.
