# ordering-8: A failover delivered a release before its hold

**Found by** an independent tester of ordering, a model.

**How it showed.** A server delivered one app's hold and then stored another's release, whose acknowledgement was lost. The client resent it across a split, and that site delivered the release first.

**Cause.** Each accepting server added its own deliveries to its copy, and the first deliverable copy wins.

**Fix.** The client asks its server for a frontier after `publish` and before the first transmission, and every copy has that token. Queued runs share one query. A frontier in pongs would be too old.

**Second fix.** If the first server never answers, the client names it to the next one. That asks the first server's site, and delivers what it answers. If the site is
unreachable, the message depends on a site barrier, which only an answer from that site releases. The answer of a server that then [refuses](resendfix-2-refusing-server.md) is kept.

The answer to a barrier is in no token. It follows all that the site did until the heal, so the message would compare as after concurrent holds, and would delete them.

**Third fix.** The client asks for its server's frontier when it connects and once a second, and a run that gets no answer follows the last one. An earlier version of the
proof below overlooked that a client can learn of the hold before it publishes. It holds only for a hold after that answer.

**Fourth fix.** The client also passes that last frontier to the next server. A component that cannot deliver it is on the other side of a cut, so its answers do not count, not even
in the app's own site. The check or the barrier is then answered by the previous server, or by a new round after that frontier is delivered. The message waits for the frontier anyway, so no
app that stays on its side is held. Its outcome in a split site takes 3 s. Before, a later hold could follow the release at the heal of any such split.

**No fix if the next side has the last frontier.** That takes a split of about a second, or one in which the first side has delivered nothing before that frontier.
An app publishes at A, gets no answer, and continues at B of the same site. A and C are unreachable. In one execution both have crashed. In the other they run behind a cut, and A has
delivered a hold that only they have. The client and B's component receive the same bytes in both, so they act alike. Until the heal they can do three things:

| The message is | Result |
|---|---|
| Delivered (chosen) | P3 breaks in the second execution. |
| Held | P6 and P10 break in the first. This was built, by treating the app's own site like any other. In `producersThatStayInAnIsolatedSiteAreNotHeld`, one crash in an isolated site then held that server's apps until it returned. |
| Refused or left unknown, by the client or by B | P10 and the automatic failover break in the first. The app can only publish it again at B, which is the first row. |

A could instead tell its clients of each delivery before it acknowledges the message. One silent client would then stop A, and a timeout brings the second execution back.
An unnamed MQTT client or one of 0.2.0 does not say where it was, so the same holds for it across sites. So it does if the frontier reaches B through a server that has left A's side before the hold.

**Cost.** One query a second for each client, one more round trip for each write, and a resend across a split is held whenever the first side has delivered anything since the cut. An app that fails over to another site without an
answer is [held until its own can answer](causal-2-peer-answers-for-failed-server.md). Any such failover takes a query round.

`meridel bench --size 2KiB` against 3 servers on tmpfs, one run each. Servers and load shared 4 cores of an overloaded virtual machine, and the servers differ by the other fixes of 0.3.0 too.

| Servers, client | p50 / p99 at 1,000 msg/s, ms | At 20,000 msg/s | Sustained msg/s |
|---|---|---|---|
| 0.2.0, 0.2.0 | 10.5 / 41 | 28 / 126 | 102,000 |
| 0.3.0, 0.2.0 | 10.0 / 36 | 25 / 88 | not run |
| 0.3.0, 0.3.0 | 10.9 / 38 | 34 / 133 | 106,000 |

That is within the noise: three other runs with the new client had a p50 of 26 to 47 ms at 20,000 msg/s, and sustained 136,000 to 159,000. A distant client was not measured.

**Test.** `CrossSiteFailoverTest` on real processes replaces the first reproduction, which needs a copy at a server whose replies are all dropped. It drops either all replies, or those from the acknowledgement on. Also `ResendScenarioTest` (`*LastFrontier*` for the fourth fix), with one expected failure, `PublishingTest`, `ProducerStateTest`. The simulator's `CopyOracle` checks every copy in every random run, also after a first server that never answered, unless the app continues in that server's site. `DisabledRuleTest` shows that it fails without either rule. Of 1,820 fresh seeds, 770 of them with `--retained`, it failed none. Seed 210048, in the mix of overload, missed the deadline of its recovery, which was not traced.
