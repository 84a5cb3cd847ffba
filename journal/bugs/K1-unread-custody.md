# K1: an unnoticed flipped bit and a wipe lose a message

## Symptom

Found in the project's own records. A simulated seed lost a batch whose one custodian had a flipped bit when the other was wiped.

## Cause

Confirmations come from the index.

## Fix

A custodian reads all its custody whenever a neighbour starts with an empty disk, and is not audited until that is done and any damage is repaired. It
also does so each time that its log grows by a quarter of the budget while the baseline stalls. The first version went on reading in a full log, and
so delayed the compactions of a merge.

That left the first disk of a series, whose go-ahead rested on reads of any age, since a status is no question. `log audit`, `roster retire` and
`roster replace` now ask each reachable member, which then reads its custody, its pinned deliveries and its other files. They wait until damaged batches
are repaired. A damaged file of another kind is named, and that disk must go first. Making `drain` the question was rejected: it needs three servers, and
space for a third copy.

A bit that flips between that read and the wipe destroys the second of two copies, which no check can prevent. The runbook therefore keeps the old
directory until the next audit.

## Cost

Up to 50 MiB a second of reads while a server is absent. Each go-ahead and each retirement waits for one pass, and 5 s for an absent member. Two peer
frames and one command are new.

## Tests

`CustodyScenarioTest.damagedCustodyIsRepairedBeforeTheNextDiskIsReplaced`. These fail if the question starts no read: `bitThatFlipsJustBeforeAWipeLosesNothing`, which now
follows the runbook's command, `DiskRemovalScenarioTest.retirementRepairsTheRemainingCopyOfAnUnacknowledgedMessage` and `diskIsNeededWhileAnotherServerCannotReadItsRetainedState`.
`CustodyScenarioTest.bitThatFlipsAfterTheLastReadLosesNothing` is the first form of that test, without the command, and is expected to fail.
