# barrierfix-5: A failover to another site takes over a second

**Found by** an independent tester of the site barrier, a model.

**How it shows.** An app's server is killed, and it continues at another site. In 12 kills its longest delivery took 0.8 to 1.6 s, against at most 0.3 s before. Twice its messages were reported as held.

**Suspected cause.** The query round of [ordering-8](ordering-8-failover-overtakes-cause.md) waits at the other site until the crashed server has left the view.

**Still open.** No fix was tried, and no test shows it. The round stays, since a release before its hold is worse than this delay.
