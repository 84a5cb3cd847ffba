# causalfix-1: A server that was not added yet held an app of an isolated site

**Found by** an independent tester of the failover fixes, a model.

**How it showed.** An app first tried a new server, which refused it, and continued in the same site. Its messages were held until the heal.

**Cause.** The fix of [causal-3](causal-3-added-server-skips-check.md) takes an unknown previous server for all sites.

**Fix.** A frontier answer says whether the server is ready and in the roster. A client does not name one whose last answer said no, and follows only that answer.

**Cost.** A hold that such a server acknowledges within a second of becoming ready is not followed, if the server then fails before it answers.

**Test.** `ResendScenarioTest.serverThatIsNotAddedYetDoesNotHoldItsClientInAnIsolatedSite`.
