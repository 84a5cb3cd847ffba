# trace-1: A server that had just become ready was not followed

**Found by** an independent tester of recorded histories, a model.

**How it showed.** Two apps connected to a server that was catching up. It became ready, acknowledged a hold, and was paused. The other app continued across a split, where its release was delivered first.

**Cause.** The fix of [causalfix-1](causalfix-1-unlisted-server-holds-site.md) omitted a previous server whose last answer said that it was not ready. That answer can be a second old.

**Fix.** The client names every previous server. It adds the site of one that was not ready, so that a roster which lacks that server does not take it for all sites.

**Cost.** An app that publishes while its server is catching up, and continues across a split before that server has answered, is held like any other, unless that server has [refused it](failoverfix-4-wiped-server-holds-app.md).

**Test.** `UnansweredFailoverScenarioTest.failoverFollowsAServerThatHasJustBecomeReady`.
