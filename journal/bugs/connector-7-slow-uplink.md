# connector-7: A large message never passed a slow uplink

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** At 800 kbit/s, a message of 1 MiB had no outcome after 120 s and 29 connections.

**Cause.** The client's ping queued behind the frame, and the server said nothing until the frame was whole.

**Fix.** While a frame keeps arriving, the server sends `PublishWaiting` every 50 ms and restarts its idle timeout. The client cannot see that progress itself, because buffers on the way take its writes.

**Test.** `NativeProtocolTest.aSlowUploadGetsNoticesOfProgress`.
