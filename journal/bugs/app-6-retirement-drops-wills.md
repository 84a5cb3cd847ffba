# app-6: A planned retirement dropped the wills of its server

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A server that was drained and then retired published none of its MQTT clients' wills.

**Cause.** A drain refused wills like any send, although no other server has them. The retirement neither ended the connections nor waited for wills, and a retired server can store nothing.

**Fix.** A will is exempt from the drain, as control records are. A retirement ends the server's MQTT connections with 0x9C, and counts each connection and
unpublished will as a reason why the disk is still needed.

Handing delayed wills to another server was considered. That server can deliver the client's next CONNECT before the will, and would then publish it wrongly.

**Cost.** `roster retire` waits for the Will Delay Interval of each client that does not reconnect, and shows the remaining time. `--force` loses those wills.
A client without a Will Delay Interval has its will published when a drain or a retirement ends its connection.

**Test.** `WillTest.retirementWaitsForTheWillsOfItsServer` fails without the fix.
