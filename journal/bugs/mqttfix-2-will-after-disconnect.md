# mqttfix-2: A withdrawn will was published after a restart

**Found by** an independent tester of the MQTT fixes, a model.

**How it showed.** Clients disconnected normally from a server with no second server. After its restart all 8 wills were published.

**Cause.** The removal of a will is a session record, which needs a second server.

**Fix.** While a removal is late, the server journals its epoch locally, and the next start drops that will (`WillWithdrawals`). A stop waits up to 2 s for removals.

The first version journaled only the highest epoch, and so lost the older wills of other clients. A server that is alone also queued two records for each connection with a will, without a bound. It now keeps such
a will in memory, and stores it once it can.

**Cost.** A crash within about 0.1 s of a DISCONNECT can still leave its will.

**Test.** `WillTest.willThatWasWithdrawnWithoutASecondServerStaysWithdrawn`, and `withdrawalWithoutASecondServerKeepsAnOlderWill`, which fails with the first version.
