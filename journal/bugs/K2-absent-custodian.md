# K2 and K38: a wiped server could not catch up while a custodian was absent

## Symptom

Found in the project's own records. It stopped at a batch that it had shared only with the absent server. `RecoveryTest` and `SuccessiveWipes` had
been changed to avoid that (K38).

## Cause

An unreachable partner's confirmations held for ever, and the other servers released their copies.

## Fix

Custody with an unreachable partner is not audited. It gets another custodian after a minute, or once the log has grown by an eighth of its budget. A
timer alone is too slow for a small log, which fills in seconds and then has no space for the copy.

## Cost

What a server kept when it left is stored a third time until it is stable. A disk that fails before the copy still waits for the absent server.

## Tests

`CustodyScenarioTest.custodySharedWithAnAbsentServerIsCopiedBeforeTheOthersReleaseIt`. `RecoveryTest` and `SuccessiveWipes` have their first workloads
again, and the latter no longer accepts a server with a gap.

## The remainder

With a second copy of its durable subscription, `RecoveryTest` failed in 1 of 6 runs, and its set-up had been changed again. The 260 bytes were an address
record whose header names the absent server. Its substitute was wiped, and filled up with the batches that name it. A full server gave its reserve only
if all named custodians were reachable, so nobody was asked.

It now also does while a server with a replaced disk has been in no whole view. Giving it for every absence was rejected, since sessions and group leaves
need that reserve. `RecoveryTest` has its first workload again, and `CustodyScenarioTest.custodySharedWithAnAbsentServerIsRestoredIntoFullLogsAfterAWipe`
fails without the fix.
