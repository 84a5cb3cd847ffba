# restore-4: A budget below the old segment size stopped a cluster

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The budget went from 32 GiB to 256 MiB while a filtered durable subscription was offline with 20 KB. Its two servers stayed at 514 MiB or more, and all three refused sends. One still did after the app had read everything.
The tester changed the cluster file. `log set-budget` had the same effect.

**Causes and fixes.** Each showed once the previous one was fixed.

| Cause | Fix |
|---|---|
| The scan for filtered copies trailed the head, and so pinned a whole old segment with its unused part. | That part counts towards the bound of [restore-3](restore-2-held-messages-keep-log-full.md). |
| A step of the budget sealed only the open segment, and counted the old spare that replaced it as free. The next step took those bytes and sealed it, which left no space for a spill file. | A step seals all oversized segments. |
| An idle server stopped above its budget: the steps waited for cleaning, and cleaning for fewer free bytes. | The steps go on until cleaning acts. |

**Cost.** None. If the unacknowledged messages in the old segments exceed an eighth of the directory at a start, they cannot be spilled, and the server stays full until the app reads them.

**Test.** `BudgetChangeScenarioTest.budgetFallsBesideAnAbsentFilteredSubscription`, for the command and the file. Both fail without the fixes. The third cause showed only on real servers, and has no test of its own.
