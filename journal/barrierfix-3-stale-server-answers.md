# barrierfix-3: A server that lacked the hold answered for its site

**Found by** an independent tester of the site barrier, a model.

**How it showed.** Both holders of a hold were down. The site's third server answered a barrier, and the release was delivered first.

**Cause.** Any reachable part of a site counted as the site.

**Fix.** For an app that has left it, a site counts only while at most one of its servers is absent, or if the app's previous server answers the query round.

**Cost.** Such an app is held while two servers of its old site are down, until one returns or is retired.

**Test.** `ResendScenarioTest.serverThatLacksTheHoldDoesNotAnswerForItsSite`.
