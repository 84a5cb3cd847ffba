# app-1: refused connect drops will

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A CONNECT that is refused, or closed before CONNACK, ends the client's other connection and drops its will.

**Cause.** `LocalLeases` publishes the revocation before the claim is decided. A fix must end a will by a record of the grant, and make a due will wait for the outcome.

**Fix.** Open. None has been tried.

**Test.** `WillTest.refusedConnectDropsNoWill` is expected to fail.
