# core-1: A release overtook a hold that its server had acknowledged

**Found by** an independent tester of the core, a model.

**How it showed.** A server got a hold's acknowledgement before its batch, and the custodians crashed. A second app's release at that server was delivered first, and left the hold in the state.

**Cause.** The server forgets unreceived acknowledgements when its sequencer fails, so that they hold no other producer.

**Fix.** A run that is not held is reported as stored only when its accepting server has durably delivered it. Any earlier acknowledgement leaves a choice after a
split or a power loss: to hold the server's other producers, or to let them overtake.

**The first fix** waited for the batch's arrival, and for at most 500 ms, so that a lagging server did not stop its clients. That timer decided the order. An ejected server
whose batches are late now resends the runs to its own stream instead.

**Cost.** An acknowledgement waits for the relay inside the site and for the sync of the delivery record. A server with a stalled disk acknowledges nothing, and its clients fail over.

`meridel bench --size 2KiB --duration 6s` against 3 servers on tmpfs, which shared 3 cores with the load on a busy machine. The versions also differ by the other fixes of that day.
The times are those of delivery. The time of an acknowledgement, and real disks, were not measured.

| | p50 / p99 at 1,000 msg/s, ms (2 runs) | At 20,000 msg/s | Sustained msg/s (1 run) |
|---|---|---|---|
| Before | 11 / 39, 10 / 34 | 47 / 473, 48 / 199 | 96,000 |
| After | 14 / 67, 12 / 38 | 41 / 397, 28 / 260 | 91,000 |

**Test.** `UnreceivedAcknowledgementScenarioTest`. Three tests needed an acknowledgement from a server that lacked the batch or had a stalled disk. They have another set-up and the same assertions:
`acknowledgedBatchBehindCutBlocksOnlyItsProducer`, `custodianRestoresAcknowledgedBatchThatLookedLikeTornTail` and `acknowledgedMessageDependsOnNoSingleCopy`.
The last of them no longer has its acknowledgement before the fault, so `messageAcknowledgedBeforeTheLossDependsOnNoSingleCopy` checks that.
