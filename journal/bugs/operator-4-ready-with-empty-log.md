# operator-4: empty servers were ready after a restore

## Symptom

Found by an independent tester of the operator's tools, a model. A server answered 200 on `/ready` with 0 of 3,020 messages, and delivered a release
before its hold.

## Cause

Empty servers are in sync with each other.

## Fix

`InitialCatchUp` journals that a log started empty. That ends at the founding, or when the server has delivered what each neighbour with history had
when it was asked. The lag probe alone was not enough: it stays in sync for 3 s, in which a neighbour can catch up and leave this server behind.
Directories of earlier releases count as caught up.

The first version also ended it with any view of the whole roster. An empty log has the roster of its cluster file, which may be out of date; see
[runbook-1](runbook-1-second-history.md).

## Cost

If every server has lost its disk or is still catching up, one needs `--bootstrap`. One journal record and two peer frames are new.

## Tests

`EmptyDiskScenarioTest.emptyServersAreNotReadyThroughEachOther`
