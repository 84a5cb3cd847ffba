# K32, K33, K34, K35, K37, K43, K44: delays under load (open)

## Symptom

K32 to K37 were found during development, and K43 and K44 were found by independent testers, models. The [known issues](../../docs/known-issues.md) list what the open ones show.

## Causes

| Bug | Cause | State |
|---|---|---|
| K32, K33 | Subscribers that resumed behind the head, or waited for a view change, paced merges | Fixed: [time-3](time-3-unrelated-lag-paces-merge.md) |
| K32, K44 | A restart or a leader's failure in a merge; an overrun subscriber; refusals after 2 s | Fixed: liveness-2 to liveness-5, [K31](K31-short-overload-refuses.md). That these caused K44 is an inference. |
| K32 | A chain of side streams takes one round of grants for each link | Fixed: [time-5](time-5-chain-of-side-streams.md) |
| K32 | A slow subscriber paces the merge for all | Fixed by [quantiles](../nothing-waits-for-the-slowest.md): that subscriber is now the one that is late. |
| K35 | In a trace of `fault-runs held`, the grant covered all that had arrived. The transfer of 60,000 messages took the time, on cores that were 10% idle. | Open; not traced further |
| K43 | Unknown. On 8 cores its 2,000 publishers at 20,000 msg/s saturate the load generator before the heal, with 0.1.0 too (live p99 of 17 s). | Open |
| K34, K37 | See [sizing](../../docs/sizing.md) and [large sites](../large-sites.md) | Open |

## Runs of 0.3.0

Each ran once, on 8 cores of a busy machine. The original runs need more cores, and have not been repeated at their size. All but the audit included the
attempt at [time-4](time-4-full-link-of-two-sites.md), which affects views of two sites.

| Run | Result |
|---|---|
| `audit-local --minutes 10 --seed 1993183711 --log-budget 512MiB`, with logged grants | Mostly under 15% of the cores were idle. `P6` failed in 64 of 503 intervals, `MEMBERSHIP` and `GROUPS` in 26 samples, `MQTT_RESUME` 50 times and `STATE_AGE` once, by a timeout. In the traced merge the subscribers' lag was near 0, and servers waited for backlog to arrive. |
| `fault-runs flapping --sites 7 --rate 1000 --duration 2m` | Passed, with a worst interval of 552 ms. Before time-3, 14 sites had 24 s; their 28 servers need 11 cores. |
| `fault-runs held --sites 4 --rounds 2` | Failed: the four merges took 8.9, 11.2, 6.4 and 6.6 s, against 10 s. Every p99 was under 1 s. The traced run had 19.5 and 9.6 s. |
| `fault-runs rolling` | Passed, with a worst interval of 197 ms |
| K43's merge with a quarter of the messages, publishers and rate | Live p99 of 1,098 ms. An earlier run of 0.1.0 had 840 ms. |

Later runs are in [testing](../earlier-figures.md#fault-runs), [verification](../earlier-figures.md#verification-local-runs) and [merges](../earlier-figures.md#merges-with-thousands-of-publishers). `loaded` passes. `held` is late
only in the interval of a merge. In `overload` the servers' 4 cores were saturated at every rate from 1,900 msg/s on, and 0.2.0 was not run on as few. In the audits, merges of
saturated servers ran at about 3,000 msg/s. The later audits were worse than the first, and
the machine was slower: two minutes of the same seed then missed `P6` in 67 of 99 intervals with the first run's build (e99edb4e), and in 63 with 80518fcd. They also found [time-7](time-7-client-of-one-replaced-server.md) and [time-8](time-8-spilled-duplicates-stall-server.md).

## Tests

`DelayBoundScenarioTest.slowSubscriberDelaysNoOtherSubscriberTenSecondsAfterTheHeal` covers the slow subscriber. The simulator does not show K33: 8 flapping sites
at 1,600 msg/s had a p99 under 150 ms at four seeds, also before time-3.
