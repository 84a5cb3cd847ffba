# diskfix-5: retained changes were trimmed while no server had the state

## Symptom

Found by an independent tester of the fixes for disks, a model. It was a regression of the fix for K6: 0 of 20 later values remained, even after the
missing file was put back.

## Cause

A server without the state pinned nothing, since a peer's state would cover those deliveries. Waiting for an operator made that last.

## Fix

The deliveries stay pinned until a peer's pages arrive. Applying them to the remainder was rejected: a file that returns could then no longer be
merged correctly.

## Cost

While no reachable server has the state, the log fills, and then refuses sends.

## Tests

`StateCopyScenarioTest.laterValuesStayInTheLogWhileNoServerHasTheState`
