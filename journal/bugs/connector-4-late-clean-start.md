# connector-4: an abandoned Clean Start destroys the live session

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** Paho gave up on a paused server and made its session at another. When the first continued, the session was replaced, and 20 of 20 queued messages were lost.

**Cause.** The handshake of a closed socket was completed if any packet followed CONNECT, and took the newest epoch.

**Fix.** A connection that is closed before CONNACK withdraws its claim. Its leading QoS 0 messages are stored under a generated identifier; a stock client resends the others.

**Cost.** A client that closes without waiting for CONNACK stores no QoS 1 or 2 message. An attempt whose close never reaches the server still counts as the latest: no packet shows its age.

**Test.** `MqttOwnershipTest.abandonedCleanStartLeavesTheSessionAndItsConnection`. The reproduction on real processes passes.
