# environment-7: a deletion with a fast clock removed a later subscription

## Symptom

Found by an independent tester of the environment, a model. A name that was deleted and created again across a split vanished at the heal: 0 of 10 messages.

## Cause

A tombstone covered every lower generation, and took its own from the wall clock.

## Fix

`DurableDeletion` covers exactly the generations that its server knows, and draws a random one for the next creation. Creations with the same
knowledge have the same generation, so a deletion still covers unknown copies.

A counter without the clock was rejected: two deletions on one side would cover the other side's recreation, even with right clocks.

## Cost

New control and journal records. A tombstone of 0.2.0 is read as a range. A side that never knew the subscription still creates the first generation, which the other side's deletion covers.

## Tests

`DurableDeletionScenarioTest.deletionsAcrossSplitSpareASubscriptionThatFollowsAnotherDeletion` and `tombstoneOfRelease020CoversEveryLowerGeneration`. The reproduction on real processes gets 10 of 10.
