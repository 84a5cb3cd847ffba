# runbook-6: A full server did not get the removal of the user who had filled it

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** `user remove` and `set-budget --all` exited 0, and had no effect at that server.

**Cause.** Configuration entries applied only on delivery, behind a backlog that did not fit.

**Fix.** While a server refuses sends, `ConfigFetcher` asks one neighbour every 2 s for its entries, unless their digest is known.

**Cost.** Two peer frames. After a restart the entries are fetched again, unless a checkpoint has them.

**Test.** `ConfigScenarioTest.fullServerGetsTheEntriesThatAreInItsBacklog`.
