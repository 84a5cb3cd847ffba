# failoverfix-4: An app that first tried a server with a new disk was held

**Found by** an independent tester of the failover fixes, a model.

**How it showed.** A server with an empty disk refused an app as catching up. At the next site its messages were held until an unrelated crashed server returned.

**Cause.** Since [trace-1](trace-1-just-ready-server.md) the client named that server, which [cannot answer for itself](causalfix-3-wiped-server-answers-barrier.md) until it has seen all others.

**Fix.** A client does not name a server that was not ready at its last answer, and that it leaves on a refusal as `catching_up`.

**Cost.** If that server becomes ready and acknowledges a hold before the client has reached the next one, the messages of that interval do not follow the hold.

**Test.** `UnansweredFailoverScenarioTest.wipedServerThatRefusesDoesNotHoldItsClientWhileAnotherServerIsDown`.
