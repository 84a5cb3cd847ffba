# client-12: set-limit had no effect on a full server

## Symptom

Found by an independent tester of the client, a model. 59 MiB stayed pinned under a limit of 8 MiB.

## Cause

Limits were checked only when the log had grown. A limit from another server also waited behind the backlog.

## Fix

They are also checked after a change, and each second while the log is full. A full server learns the limit from its neighbours' answers.

## Cost

None.

## Tests

`DurableFailureScenarioTest.limitEndsTheCopiesOnFullServers`.
On real processes, `DurableBacklogTest.limitEndsTheCopiesOnFullServers` fails with three and with four servers when the two new checks are removed.
