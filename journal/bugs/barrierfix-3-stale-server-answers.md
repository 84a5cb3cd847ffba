# barrierfix-3: A server that lacked the hold answered for its site

**Found by** an independent tester of the site barrier, a model.

**How it showed.** Both holders of a hold were down. The site's third server answered a barrier, and the release was delivered first.

**Cause.** Any reachable part of a site counted as the site.

**Fix.** For an app that has left it, a site counted only while at most one of its servers was absent. [causal-2](causal-2-peer-answers-for-failed-server.md) has the stricter rule that replaced this, and its cost.

**Test.** `UnansweredFailoverScenarioTest.serverThatLacksTheHoldDoesNotAnswerForItsSite`.
