# operator-2: the go-ahead for the next disk ignored the retained state

## Symptom

Found by an independent tester of the operator's tools, a model. After a link failure of 5 s during its copy, a wiped server reported `ready`,
`custodyAudited` and no under-replicated bytes with 0 of 1,500 values. The next disk had the only copy.

## Cause

A server that reaches no copy of the state becomes ready without it, and stayed so during the later copy. The audit counted only batches.

## Fix

`log.custodyAudited` is false until this server and another one have the state on disk; see [operator-1](operator-1-replacement-loses-history.md).
Withdrawing readiness during the later copy was rejected: a pair that had been working would refuse sends each time that a link came up.

## Cost

`log.custodyAudited` is false more often, as at a server that reaches no other.

## Tests

`DiskRemovalScenarioTest.nextDiskWaitsForTheRetainedStateOfThePreviousOne`. The reproduction keeps 1,500 of 1,500 values.
