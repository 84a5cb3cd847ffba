# time-7: A client that knows only a replaced server is refused there (open)

**Found by** `bin/audit-local --minutes 10 --log-budget 512MiB --seed 713377010`.

**How it showed.** Two servers were wiped after the logs had turned over. The audit's durable subscribers at both, and the MQTT 3.1.1 session at one, use only their own server. They were refused until the run ended, and `P7` failed.

**Cause.** A wiped server adopts a baseline, and has no messages before it. [K8](K8-second-copy.md) and [admin-9](admin-9-disk-replacement-ends-session.md) send the client to a server that has them,
where 0.2.0 ended the subscription. A client with one address cannot follow.

**Fix.** Open, and not tried. The new server would have to fetch the backlog or relay it, and admin-9 says why spill files cannot be copied. Ending the subscription again would lose messages that exist.
The audit is unchanged, so it still reports this case.

**Test.** `AbsentSessionTest.continuesAtItsOwnServerAfterADiskReplacement` and `durableSubscriptionContinuesAtItsOwnServerAfterADiskReplacement` are expected to fail.
