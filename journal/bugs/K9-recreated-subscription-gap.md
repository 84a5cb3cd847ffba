# K9: a recreated durable subscription lacked messages

## Symptom

Found by the project's own records. An audit lacked 8,277 messages once, and its records were not kept.

## Cause

Still inferred. Besides [client-1](client-1-old-acknowledgements.md) and [client-6](client-6-resumption-into-successor.md), which have the same symptom, three paths could give a new copy an old cursor: a neighbour that lacked the
deletion answered a `CursorQuery`; a copy followed a record whose deletion came later in the backlog; and a server that was catching up created a copy.

## Fix

A copy follows records and answers only of its own generation. It takes another generation's cursor only from the answer of that copy's server, if that
is ready and knows both. A server that is catching up creates nothing, which also removed the late assignment of generations.

## Cost

A client that fails over to a server that is catching up, and that does not know the subscription, waits.

## Tests

`DurableDeletionScenarioTest.copyIsCreatedAfterCatchUpAndIgnoresTheDeletedSubscription`, `subscriptionsThatBothSidesOfASplitRecreateMerge` and
`deletionsAcrossSplitSpareASubscriptionThatFollowsAnotherDeletion`. The original failure was never reproduced, so nothing shows that it had one of these causes.
