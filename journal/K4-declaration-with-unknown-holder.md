# K4: a declaration can give up messages that exist (open)

## Symptom

Found in the project's own records. A force-retired server had stored messages with a server that it added across a split, and that an old cluster
file lacks. If it returns after the declaration, its messages are delivered without some predecessors.

## Cause

No reachable server knows the added one, or the lost stream's opening frontier. A server that is cut off looks like a destroyed one.

## Fix

A file that lacks a member of the roster is now refused, as it is certainly out of date. That is all the evidence there is. A second `--force` for a
silent retired server was rejected: every declaration after a destruction would need it, and it adds no knowledge. [Lost ranges](lost-ranges.md) has
the earlier attempts.

## Cost

None.

## Tests

`OperationsScenarioTest.declarationNeedsAnswerOfServerThatRetiredOneAdded`. `declarationWithAnOldClusterFileIsRefused` is expected to fail.
