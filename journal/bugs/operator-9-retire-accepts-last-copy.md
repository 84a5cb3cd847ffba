# operator-9: `roster retire` accepted the last holder of a message

## Symptom

Found by an independent tester of the operator's tools, a model. Both servers of a site stopped in a split, and one returned with a new disk. Retiring
the other needed no `--force`, and lost 100 acknowledged messages.

## Cause

`RetirementRisk` took a ready server for one that has its copies, and skipped any server that the same command named.

## Fix

A server counts only once it has been in a view of the whole roster since its log was empty, which the journal records. The command also refuses while
this server lacks the retained state, or waits for 5 s for a stream that nobody offers. The latter can reveal a partner that was restored from an old
backup.

## Cost

Retiring a dead server after another's wipe needs `--force`, and the command needs a direct link to every member. See also
[diskfix-2](diskfix-2-retirement-after-addition.md) and [diskfix-3](diskfix-3-retirement-after-restore.md).

## Tests

`DiskRemovalScenarioTest.unreachableServerIsNotRetiredAfterItsPartnerLostItsDisk`. Two older tests retired such a holder in their set-up:
`declarationNeedsAnswerOfServerThatRetiredOneAdded` now asserts the refusal and then forces, and `replacementWaitsUntilNoBytesAreUnderReplicated`
replaces a reachable server.
