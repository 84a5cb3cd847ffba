# K19: a checkpoint that grows fast takes the log past its budget (partly fixed)

## Symptom

Found during development in random seeds; see [the accounting](../exact-accounting.md#a-checkpoint-that-outgrows-the-free-space). A scripted run shows it
too: 40 durable subscriptions with filters of 1 KB, created at once while 65% of a log of 2 MiB are pinned, exceeded the budget by up to 72 KB.

## Cause

The log reserved the size of the previous checkpoint for the next. A larger one waited only for deletions that were already queued.

## Fix

The growth of an encoded checkpoint counts as used, which holds appends and starts cleaning. The checkpoint waits while it does not fit and cleaning
is in progress. A first attempt decided that before cleaning had seen the new size, and still failed.

A server also refuses to create a durable subscription with `limit_exceeded`, if the records of all of them could outgrow its unpinned bytes.

**Open:** another server may have less space, and sessions are bounded only by their quota. If cleaning can free nothing more, the checkpoint is written anyway. Only a checkpoint releases custody, so waiting would stop the log for good.
A complete fix must admit state by its size in all retained checkpoints of every server, also across a split. 60 KB of filters became 740 to 870 KB of metadata.

## Cost

Appends wait for that cleaning. A full log takes about one subscription with short filters for each 10 KB of its budget.

## Tests

`CheckpointGrowthScenarioTest.burstOfSubscriptionsStaysWithinBudget`. At seeds 1 to 8, its two cases failed 13 of 16 runs before, and none after.
`stateThatExceedsTheUnpinnedSpaceStaysWithinBudget` fails without the refusal. `stateFromAServerWithMoreSpaceStaysWithinBudget` is expected to fail: a log of 2 MiB reaches 2.2 to 2.4 MB.
