# causalfix-1: A server that was not added yet held an app of an isolated site

**Found by** an independent tester of the failover fixes, a model.

**How it showed.** An app first tried a new server, which refused it, and continued in the same site. Its messages were held until the heal.

**Cause.** The fix of [causal-3](causal-3-added-server-skips-check.md) takes an unknown previous server for all sites.

**Fix.** A frontier answer says whether the server is ready and in the roster. The client names the site of one whose last answer said no, and only that site is asked.
The first version did not name such a server at all, which caused [trace-1](trace-1-just-ready-server.md).

**Test.** `UnansweredFailoverScenarioTest.serverThatIsNotAddedYetDoesNotHoldItsClientInAnIsolatedSite`.
