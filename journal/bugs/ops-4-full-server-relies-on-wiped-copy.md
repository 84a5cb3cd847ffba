# ops-4: `log audit` and `roster retire` released the last complete copy at a full server

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A subscription filled its two servers. After the first disk was replaced, both commands released the second, and the app got 0 of 1,100 messages.

**Cause.** A server learns that another copy is incomplete from a delivered record, and a full server delivers nothing.

**Fix.** A server that is full, or shares no view with the other holder, asks it, and counts only an answer of its present process.

**Cost.** Such a server sends one query a second for each copy and holder.

**Test.** `DurableRunbookScenarioTest.fullServerDoesNotRelyOnTheCopyOfAWipedOne`, which fails without the fix.
