# Timeouts that follow the path, and merges against plain TCP

## Problem

Over kernel TCP our own failure detection broke links that worked. The development proxy drops no packets, so no test saw it.

| Case | 0.3.0 | Now, one run each |
|---|---|---|
| The round trip rises from 20 ms to 1 s, or to 3 s | 0 of 200 messages in 60 s | 200 of 200 |
| Messages of 1 MB use 40% of 10 or of 4 Mbit/s | 2 to 3.5 times the payload, p99 of 4 to 23 s | 1.1 times, 1.2 and 2.3 s, no view change |
| A firewall inside a site drops flows that are idle for 15 s | 1.6 to 3.4 s | 0.1 s |

## The rule

Every failure had one form: a timer expired, and the reaction destroyed work that TCP was about to finish. It closed a connection, cancelled a handshake, or requested
bytes again. Suspicion is cheap, and may stay fast. **Destruction needs evidence that something else does better.** [Routing](../docs/routing.md#slow-links) lists its three forms.

| Question | Choice | Alternative |
|---|---|---|
| Dead or slow connection | A new attempt races its retransmission. A slow path answers in order, so the old connection wins. The winner's socket becomes the replacement, so the race costs no round trip. | A longer timeout, which slows every failover. Not built. |
| Connect timeout | Overlapping attempts, with lifetimes of 1, 2, 1, 4, 1, 2, 1, 8 intervals | Backoff of one attempt, which delays the heal after a long cut. Not built. |
| Longer paths | Add three times the round trip beyond 100 ms, so a fast link is unchanged | A factor, which makes the lease 75 s at 3 s. Not built. |
| A frame in transit | It may pause for as long as it has been arriving, up to 1 s | A threshold on its age, which races with the resend timer. Not built. |

Failover in the simulation of 14 flapping sites, over six equal schedules: 50 of 191,591 messages took over 250 ms, against 59 of 191,607 before.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| Any silence that ends by itself describes the path | A server that paused for 0.8 s kept its remote links and lost its local ones, so it fetched a second copy | The gap in the sender's timestamps is subtracted |
| Only links between sites need the allowance | The same for a server with 2 s of jitter | It applies inside a site too |
| A stream is live from its first live batch on | After a range fetch a growing stream had no standbys, and waited 0.6 s for a search | It is live from the end of the fetch |
| The return from ranges to the tree needs no change | At 3 s the servers of a site finished seconds apart, and pulled each other back in 3 of about 20 runs | The allowance applies to the backlog's age, the owner's wait and the rejoining |
| A stalled control connection that is overtaken is dead | At 1 Mbit/s BBR overflows a queue of 12 KB, and the control connection loses its retransmissions too | It waits 15 more timeouts while data flows |
| The sender of backlog hears its receiver | The receiver's pings wait for acknowledgements that the full queue drops | Acknowledged backlog is a heartbeat |
| A window above rate times latency can shrink | In TCP's slow start the rate is near 0. Cells of 600 ms had 0.70 to 0.74, and 0.85 to 0.89 once that was exempt and the first window three times larger. | Removed. Its own gain was never measured, and with it the seed of `restartDuringMergeDelaysNothingBetweenConnectedSites` failed. |
| A delay that remains on a drained link is a longer route | A queue of relayed live traffic remained too, and live p99 rose to 1.5 s in `PacingScenarioTest` | Both directions must be longer |

## The window

On a long lossy path answers took 2 to 3 s with an empty queue, since each waits for TCP to repair earlier segments. The window did not grow beyond such a latency.
Its delays now scale with the round trip. After a longer route the pings show a queue for up to a minute, so a probe drained the link once and measured again, until `PathDelays` replaced it.

| Rate over that of TCP, one run each on 3 busy cores | Timeouts only | Scaled delays | With the probe and the first window |
|---|---|---|---|
| 600 ms, 20 Mbit/s | 0.79 | 0.90 | 0.85 |
| 600 ms, 10 Mbit/s, 2% loss | 0.68 | 1.17 | 0.89 |
| 20 ms, 1 Mbit/s | 0.78 | 0.84 | |
| 20 ms becomes 600 ms | | 0.52 | 0.84 |

Plain TCP itself took 39 to 55 s in the second row. The second column also has the changes for narrow links, which were not measured apart.

The first version of the matrix changed a link at a fixed time, and one cell left 3% of its bytes for a 25 times slower phase. Half a second at the start then
moved its result by 13 s. Links now change after a number of bytes, and that cell's slow phase has 30% of them.

## Long paths

At 3 s, `ss` showed about 30 backlog connections for each pair of servers. BBR gave each new one 100 to 200 kbit/s, and each had taken 256 KiB of ranges, for which delivery waited up to 55 s.
The pool had doubled whenever all connections were busy, which on a full link they always are. Each row adds to those above it. The entries are single runs on 4 busy cores.

| Change | Rate over that of TCP, and bytes over the payload |
|---|---|
| The pool grows only while `tcp_info` shows that a socket buffer limits its first connection | `3s-10M`: 1.04 and 1.26 became 0.99 and 1.16. `loss2-600ms-10M`: 0.76 became 0.86. |
| `PathDelays` takes a steady increase in both directions for a longer route, in place of the probe. One sample from another link had reset the probe's result. | `delay-rises`: 0.60 became 0.91 |
| The first answer is a control record of 75 bytes, so the next requests were 28 times their estimate, and the window then fell to 16 KiB. Sizes now need 16 messages. | `600ms-20M`: 0.74 became 0.89 |
| The end of a request corrects the sizes, and an owner fetches no more than a demand can take. It had requested one more message of 1 MB in each round trip. | `large-messages-loss1-10M`: 1.26 became 1.09. `loss1-3s-2M`: 1.27 became 1.13. |

Without the fourth change, `large-messages-1M` had 0.59 and 1.79, and `large-messages-loss1-10M` 0.76 and 1.26. It was reverted for a while, since a scenario test failed with it.
That and three other failures had these causes:

| Failure | Cause | Change | Result |
|---|---|---|---|
| `limitAppliesToARunningMerge…` reached 0.58 to 0.67 of its limit | The window held seconds of the new limit. Its answers arrived after the fixed 500 ms of exemption and counted as a debt, so no range was requested for over 2 s. | The exemption lasts until the last request from before the change is answered | Seeds 1 and 3 pass |
| `mergeFillsTheLinkAndSparesLiveTraffic` had a live p99 of up to 1.4 s | With backlog in both directions, two full buffers added a steady 110 ms, which `PathDelays` took for a longer route. The window then saw no queue, and grew from 0.4 to 2.4 MB. | A delay is no route while backlog arrives at 60% of its highest rate or more | 120 ms on that seed |
| `large-messages-1M` had 0.69, with an idle link and one request open for 31 s | A connection closed while an answer was arriving, and the requests of that peer were then exempt from repetition for good. This is inferred from the log and the counters; three traced runs did not repeat it. | They are repeated once no answer is arriving | Not measured by itself |
| `sideStreamEntersReserveOnlyWhenDeliverable…` failed on 6 of 7 seeds | A log that refused sends was 6 KB below its limit, and took held batches into that space | A full log takes none | Seed 1 passes |

The end of a request at first corrected every size. On small messages that only moved the first requests, and the merge beside a narrow detour took 27.1 s in place of 24.7 s.
It now applies to answers above 128 KiB, and that merge takes 25.1 s.

We also opened the data connections together with the control connection, and removed that again: `Preconnect` already opens them at the first ping.

## The matrix

Each entry is one run: the rate over that of TCP, and the bytes on the link over the payload. The code has all four changes, and precedes those of the table above and the relay of ranges from site to site.
The cells of 1 s and 3 s ran on 4 cores. The others ran on 32 cores with their data on tmpfs, those of 100 Mbit/s and more apart from the rest. A first run of those five was ended after 170 s, and its output lost.
29 of the 34 cells passed each run, 4 passed one of two, and `80ms-1G` failed its only one.

| Cell | First run | Second run |
|---|---|---|
| `20ms-1M` | 0.88, 1.15 | 0.88, 1.17 |
| `20ms-10M` | 0.96, 1.06 | 0.94, 1.06 |
| `20ms-100M` | 0.96, 1.06 |  |
| `20ms-1G` | 0.82, 1.15 |  |
| `80ms-1G` | 2.07, **1.36** |  |
| `200ms-50M` | 0.88, 1.05 | 0.88, 1.05 |
| `600ms-1M` | 0.81, 1.14 | 0.85, 1.14 |
| `600ms-20M` | 0.87, 1.05 | 0.88, 1.06 |
| `1s-100M` | 2.37, 1.05 |  |
| `3s-1M` | 0.91, 1.09 |  |
| `3s-10M` | 1.27, 1.13 |  |
| `loss2-20ms-10M` | 0.90, 1.09 | 0.96, 1.08 |
| `loss2-80ms-1M` | 0.84, 1.19 | 0.85, 1.20 |
| `loss1-80ms-100M` | 0.88, 1.06 |  |
| `loss0.1-80ms-1G` | 3.34, 1.08 |  |
| `loss2-600ms-10M` | **0.74**, 1.13 | 0.80, 1.29 |
| `loss1-3s-2M` | 1.02, 1.13 |  |
| `shallow-80ms-2M` | 0.91, 1.10 | 0.92, 1.09 |
| `shallow-80ms-50M` | 0.88, 1.18 | **0.76**, **1.36** |
| `shallow-600ms-10M` | 0.81, 1.06 | 0.88, 1.06 |
| `deep-40ms-2M` | 0.92, 1.11 | 0.92, 1.11 |
| `deep-80ms-50M` | 0.95, 1.05 | 0.96, 1.05 |
| `asymmetric-50M-2M` | 0.97, 1.05 | 0.95, 1.06 |
| `asymmetric-600ms-20M-1M` | 0.88, 1.05 | 0.85, 1.05 |
| `asymmetric-1M-20M` | 0.88, 1.15 | 0.87, 1.15 |
| `large-messages-1M` | **0.52**, **1.97** | 0.93, 1.10 |
| `large-messages-loss1-10M` | 0.87, 1.09 | **0.75**, 1.09 |
| `rate-falls` | 0.87, 1.07 | 0.87, 1.07 |
| `rate-rises` | 0.95, 1.06 | 0.99, 1.06 |
| `delay-rises` | 0.88, 1.06 | 0.95, 1.06 |
| `delay-rises-to-3s` | 0.85, 1.27 |  |
| `delay-falls` | 0.86, 1.06 | 0.86, 1.11 |
| `loss-begins` | 0.89, 1.07 | 0.81, 1.07 |
| `queue-shrinks` | 0.92, 1.07 | 0.89, 1.07 |

After those changes, on 4 cores of which the host took 20 to 55%, with several cells at once. Each pair is one run.

| Cell | Runs | What stands in the way |
|---|---|---|
| `large-messages-1M`, before the repetition of lost requests | 0.92, 1.10; 0.94, 1.09; 0.96, 1.09; **0.69**, 1.30 | BBR overflows the queue of 12 KB, so connections lose their retransmissions and are replaced in most runs |
| `large-messages-loss1-10M` | 0.84, 1.09; **0.79**, 1.06; **0.70**, 1.09 | One batch is in flight. It takes 1.0 to 1.1 s where the link needs 0.83 s, since the request and the repair of the last segments are not overlapped. |
| `loss2-600ms-10M` | 0.86, 1.08 | The first 8 s stay under 2.3 Mbit/s |
| `shallow-80ms-50M` | 0.91, 1.06 | No queue shows, so the window grows to 3 MB, six times the path's, and answers wait 1 s in sockets |
| `delay-rises` | **0.74**, 1.07 | The route was detected in 2 s. For 10 s more the link carried about 1 Mbit/s, while answers took up to 4.7 s with no queue. We suspect BBR's old minimum of the round trip. |

The commit "Request the next large batch before the current one has arrived" overlapped two batches by two round trips, and is reverted. `large-messages-loss1-10M` had 0.79 and 0.80,
which is within the runs above, and `large-messages-1M` had 0.76 and 1.30, with one batch sent twice.

## Live traffic

`bin/lossy-run` at 2,000 msg/s on 12 cores, one run each; the worst p99 of three intervals, in ms. Beside 70 starting JVMs, both cases failed with the present code.

| Case | Before | Now |
|---|---|---|
| 1% loss | 602 | 528 |
| All flows expire every 8 s | 913 | **1,012** |

## Open

- 1% loss at 30,000 msg/s is not shown. One run of eight JVMs on 4 shared cores had a p99 of 28 s, which says little.
- Cells miss in some runs. [One connection on slow links](one-connection-on-slow-links.md) has the later runs of the matrix, of loss and of failover.
- A new detour gets a full first window. One of 125 KB/s was asked for 860 KB before it counted as narrow, and the direct link then idled for about 2 s.
- Messages of 1 MB at 4 Mbit/s take 2.2 s, close to the 3 s at which a member leaves its view. Three runs on overloaded cores had 1 to 4 view changes, and the last two 1.4 and 1.5 times the payload. In those two, the connections of the server that sent little were replaced twice. Of six later runs, two passed with 1.1 times and no view change. Four, beside two other clusters, had 2 to 5 view changes and 1.6 to 1.8 times; the logs of two show task waits of 55 to 205 ms.
  On 10 idle cores, three runs of ef88eaf4 had no view change and 1.1 times the payload.
- `restartDuringMergeDelaysNothingBetweenConnectedSites` depends on its seed: 1 of 4 failed before the changes to the window, and 2 of 3 after them. The narrow site abandons
  view changes after the other site's leader has died. The cause was not traced further.
- A batch is the unit of transfer. A link that never stays up for one batch, 8 s for 1 MB at 1 Mbit/s, makes no progress.
- A requester does not know that its owner is receiving, so on long links some ranges are fetched twice.
- A large live batch can still be requested from a third site while it arrives. That repeats it if both paths share a narrow link.
- The simulator has neither the race of connections nor the heartbeat from acknowledgements. Only the runs over kernel TCP cover them.
