# admin-4: A lowered budget left no space to rewrite the retained state

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** With 55 MiB of state, `log set-budget --all 80MiB` succeeded. After 170 replacements all sends were refused, deletions too.

**Cause.** The check counted the pinned bytes, and not that the files of the state grow to three times its size.

**Fix.** It adds twice the size of the state. A budget that is lowered in the cluster file is not checked.

**Cost.** Such a budget is refused.

**Test.** `RetainedBudgetTest`.
