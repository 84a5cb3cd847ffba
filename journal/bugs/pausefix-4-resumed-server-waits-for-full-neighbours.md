# pausefix-4: A resumed server refuses the deletion that would free its full neighbours

**Found by** an independent tester of the fix of [lastfix-1](lastfix-1-resumed-server-creates-again.md), a model. That fix caused it.

**How it showed.** A site of three servers was paused while 30 MB were stored. The two with a copy were then full. In 2 of 4 runs the third answered "catching up" to a deletion or an attachment, for the 40 s observed.

**Cause.** Only a server that is full itself is exempt from `PauseCatchUp`. The third delivers at the pace of the full ones, so its barrier does not pass.

**Fix.** A server that a subscription has filled no longer paces the others, so the third one catches up. Exempting a server with a full member in its view would let it answer from a stale list, as in lastfix-1.

**Test.** `DurableFullSiteScenarioTest.everyServerAcceptsADeletion` failed before that change. `deletionAtAFullServerEndsTheCatchUp` shows the workaround.
