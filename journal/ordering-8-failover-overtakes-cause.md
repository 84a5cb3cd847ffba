# ordering-8: A failover delivered a release before its hold

**Found by** an independent tester of ordering, a model.

**How it showed.** A server delivered one app's hold and then stored another's release, whose acknowledgement was lost. The client resent it across a split, and that site delivered the release first.

**Cause.** Each accepting server added its own deliveries to its copy, and the first deliverable copy wins.

**Fix.** The client asks its server for a frontier after `publish` and before the first transmission, and every copy has that token. Queued runs share one query. A frontier in pongs would be too old.

**Still open.** If the first server never answers the query, the client knows nothing of its deliveries, and the only copy is stored elsewhere. The same holds if it [refuses](resendfix-2-refusing-server.md). Only waiting for that server would order it, and a crashed server looks the same. The first reproduction on real processes dropped every reply, and so now shows this case. It passes when only the acknowledgement is lost. An MQTT client keeps its past across a split only by `after`, and a client of 0.2.0 by its own tokens.

**Cost.** One more round trip for each write, and a resend across a split is held whenever the first side has delivered anything since the cut.

`meridel bench --size 2KiB` against 3 servers on tmpfs, one run each. Servers and load shared 4 cores of an overloaded virtual machine, and the servers differ by the other fixes of 0.3.0 too.

| Servers, client | p50 / p99 at 1,000 msg/s, ms | At 20,000 msg/s | Sustained msg/s |
|---|---|---|---|
| 0.2.0, 0.2.0 | 10.5 / 41 | 28 / 126 | 102,000 |
| 0.3.0, 0.2.0 | 10.0 / 36 | 25 / 88 | not run |
| 0.3.0, 0.3.0 | 10.9 / 38 | 34 / 133 | 106,000 |

That is within the noise: three other runs with the new client had a p50 of 26 to 47 ms at 20,000 msg/s, and sustained 136,000 to 159,000. A distant client was not measured.

**Test.** `ResendScenarioTest`, `PublishingTest`, `ProducerStateTest`. The simulator's `CopyOracle` checks every copy in every random run, and `DisabledRuleTest` shows that it fails without the rule. Of 1,820 fresh seeds, 770 of them with `--retained`, it failed none. Seed 210048, in the mix of overload, missed the deadline of its recovery, which was not traced.
