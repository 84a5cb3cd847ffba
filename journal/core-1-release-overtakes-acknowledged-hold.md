# core-1: A release overtook a hold that its server had acknowledged

**Found by** an independent tester of the core, a model.

**How it showed.** A server got a hold's acknowledgement before its batch, and the custodians crashed. A second app's release at that server was delivered first, and left the hold in the state.

**Cause.** The server forgets unreceived acknowledgements when its sequencer fails, so that they hold no other producer.

**Fix.** A run completes when its accepting server has received the batch and its past. If the route fails earlier, it is sent again like any unacknowledged run.

**Still open.** Waiting without a limit was built first. It stopped the clients of a server that receives nothing, which `FailoverScenarioTest` and `HeldMessageScenarioTest` forbid. So a server that is 500 ms behind a responsive sequencer acknowledges anyway. If every copy then becomes unreachable, or if the server also crashes before its own sync, another app's message can overtake.

**Cost.** An acknowledgement waits for the relay inside the site, and for 500 ms at a lagging server.

**Test.** `UnreceivedAcknowledgementScenarioTest`, of which one case is an expected failure.
