# app-6: retirement drops wills

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A server that is drained and then retired publishes none of its MQTT clients' wills.

**Cause.** `Wills.tick` waits while sends are refused, and the retirement does not wait for wills.

**Fix.** Open. None has been tried.

**Test.** None yet.
