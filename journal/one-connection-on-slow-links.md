# One connection on slow links

## Problem

A merge must reach 80% of plain TCP on each link of `bin/link-matrix`, with at most 1.3 times the payload. After [path timeouts](path-timeouts.md), about eight of its 34 cells missed that in some runs.
Traces of the window and samples of `ss` showed one cause in most of them. Two owners and two holders make four BBR connections, and a piece of 2 MB keeps only one or two busy at a time.

| Observation | Cell |
|---|---|
| A connection keeps the rate that it estimated beside the others, and gains a quarter in 8 round trips. The link was half idle with no queue, while answers took 3 to 5 s. | `delay-rises`, `600ms-20M` |
| One connection sent about 5 KB/s, and delivery waited 125 s for its ranges on an idle link | `delay-rises-to-3s` |
| A connection in retransmission backoff is overtaken, so its ranges are requested again. The first copies are already in its socket. | `rate-falls`, `3s-1M` |
| One server gets a range before its peer, which is then ejected for storing backlog too slowly | The cells of 3 s |

## Options

Rate over that of TCP, one run each, six cells at once on five cores. The cells of large messages include the overlap below, and `delay-rises` the new connection.

| Option | `loss2-600ms-10M` | `delay-rises` | `shallow-600ms-10M` | `large-messages-loss1-10M` |
|---|---|---|---|---|
| Three times the credit, so that others pass a slow connection | 51.8 s, where TCP usually takes 40 | 0.76 | 0.99 | 0.88 |
| That, and one holder for each owner | 0.85 | 0.81 | 0.64 | 0.78 |
| One owner and one holder, fixed by a switch | 0.91 | 0.86 | 0.98 | 0.97 |
| **A concentrator** | 0.89 | 0.87 | 1.02 | 0.83, and 0.96 with the sizes below |

One owner needs agreement, since servers that disagree fetch twice, and it sends a copy to each site peer. A concentrator only forwards the owners' requests. Each server decides alone whether to use it,
and it sends one extra copy whatever the size of the site.

A link starts concentrated. When it became so only after 2 s at a low rate, `rate-falls` had 0.72 and 1.16 times the payload, against 0.88 and 1.07.

## Other changes

| Change | Reason | Gain by itself |
|---|---|---|
| The next batch above 256 KiB is requested four round trips before the current one is expected | One batch in flight leaves the link idle during the request and the last repair. An earlier attempt timed this by the last latency, which an owner's buffered answer makes far too short. | `large-messages-loss1-10M`: 0.74 and 0.83 became 0.88 and 0.78, so none without one connection |
| No second request until the first has shown the size of a message | After three control records, three requests of "16 KB" each fetched 1 MB at once | Not measured apart from the concentrated start |
| On a long path the end of the first request gives that size | TCP's slow start paused for a round trip | Not measured apart |
| Backlog takes a new connection when its round trip is four times the lowest | BBR keeps the old minimum for up to 10 s, and its rate estimate collapses meanwhile. Selecting the algorithm again would inherit the socket's minimum. | With the concentrator, the link was full 6 to 8 s after the change in three runs. Without, one run took 22 s. |
| For 20 round trips of a long path, the window is at least five times the path's | A limiting window keeps BBR in its startup, with bursts at 2.9 times the rate | `loss2-600ms-10M`: 0.74 became 0.84 to 0.91 in three runs. None at 20 Mbit/s, where the send buffer has the same effect. |
| No pool grows on a path with a queue, beyond four live connections | An overloaded link had 70 connections | 37. The view still split. |
| The samples of `StorageRates` grow with the path | The last row of the first table | In the simulator at 3 s, one seed of five formed no view in 60 s, against three |
| On a long path both ends keep their roles when ejected | On overloaded cores each ejection started a cold connection, and `delay-rises-to-3s` had 0.54 | Not measured apart |

## Wrong guesses

| Guess | What happened |
|---|---|
| The matrix's reference is sound | It ran in a thread beside the polling of all cells. With 25 cells at once it took up to six times too long, and any merge passed. It now has its own process. |
| Only the concentrator needs fast pings | The others noticed late that a detour was narrow, and that merge took up to 30 s in place of 25 |
| Further requests can wait for 16 messages | The owner then gave up its peers' requests, and at 3 s no view formed at 7 of 8 seeds |
| A server that has caught up over a long path should not rejoin its site's range fetch for a while | At 3 s, four of nine runs after a cut formed no view in 60 s, against none of 14. The commit "Let a server that has caught up over a long path wait for its site" is reverted. |

## A publisher that exceeds the link

Over kernel TCP with a queue of 100 ms, a publisher offered 2.4 times a link of 10 Mbit/s. The view split, after which nothing throttles it. The proxy and the simulator drop no packets, and had hidden that.
Deliveries came in bursts, between which the [standing lag](bugs/time-4-full-link-of-two-sites.md) read 0, so admission returned to its slow start. The link's lag is now also the plain lag, up to eight times the queue that pings measure.

## The matrix

Three whole runs on 32 cores, with up to 29 cells at once. Each entry is the rate over that of TCP, and the bytes on the link over the payload.
The first has the concentrator, the overlap and the new connection. The second adds the startup window and `StorageRates`, and has the reverted wait. The third is the final code, ccfaa643.

| Cell | First | Second | Final |
|---|---|---|---|
| `1s-100M` | 1.61, 1.26 | 1.96, 1.24 | 1.93, 1.24 |
| `200ms-50M` | 0.86, 1.05 | 0.89, 1.05 | 0.89, 1.05 |
| `20ms-100M` | 0.96, 1.05 | 0.99, 1.05 | 0.95, 1.06 |
| `20ms-10M` | 0.96, 1.06 | 1.00, 1.06 | 0.96, 1.06 |
| `20ms-1G` | 0.87, 1.10 | 0.84, 1.16 | **0.70**, 1.20 |
| `20ms-1M` | 0.88, 1.16 | 0.89, 1.15 | 0.87, 1.16 |
| `3s-10M` | 1.02, 1.18 | 1.10, 1.16 | **Not finished when the run ended at 370 s** |
| `3s-1M` | 0.88, 1.09 | 0.87, 1.11 | 0.88, 1.10 |
| `600ms-1M` | 0.91, 1.13 | 0.85, 1.14 | 0.86, 1.16 |
| `600ms-20M` | **0.78**, 1.05 | 0.82, 1.05 | 0.82, 1.06 |
| `80ms-1G` | 1.84, 1.12 | 2.03, 1.13 | 1.69, 1.15 |
| `asymmetric-1M-20M` | 0.88, 1.15 | 0.89, 1.14 | 0.87, 1.19 |
| `asymmetric-50M-2M` | 0.95, 1.05 | 0.98, 1.05 | 0.99, 1.05 |
| `asymmetric-600ms-20M-1M` | 0.85, 1.05 | **0.798**, 1.05 | 0.89, 1.05 |
| `deep-40ms-2M` | 0.93, 1.09 | 0.94, 1.10 | 0.91, 1.11 |
| `deep-80ms-50M` | 0.94, 1.05 | 0.96, 1.06 | 0.95, 1.05 |
| `delay-falls` | 0.91, 1.06 | 0.92, 1.06 | 0.94, 1.06 |
| `delay-rises` | 0.88, 1.06 | 0.95, 1.06 | 0.96, 1.06 |
| `delay-rises-to-3s` | 0.88, 1.07 | **0.72**, **1.31** | 0.95, 1.08 |
| `large-messages-1M` | 0.93, 1.10 | 0.95, 1.10 | **0.78**, **1.32** |
| `large-messages-loss1-10M` | 0.97, 1.06 | 0.90, 1.15 | 0.98, 1.06 |
| `loss-begins` | 0.95, 1.07 | 0.96, 1.07 | 0.95, 1.07 |
| `loss0.1-80ms-1G` | 3.56, 1.11 | 3.12, 1.11 | 3.38, 1.15 |
| `loss1-3s-2M` | 0.83, 1.09 | 1.00, 1.08 | 1.10, 1.09 |
| `loss1-80ms-100M` | 0.88, 1.06 | 0.87, 1.06 | 0.87, 1.06 |
| `loss2-20ms-10M` | 0.96, 1.08 | 1.01, 1.08 | 0.96, 1.08 |
| `loss2-600ms-10M` | **0.74**, 1.09 | 0.84, 1.08 | 0.86, 1.08 |
| `loss2-80ms-1M` | 0.84, 1.19 | 0.85, 1.19 | 0.85, 1.19 |
| `queue-shrinks` | 0.99, 1.06 | 1.03, 1.06 | 1.00, 1.06 |
| `rate-falls` | 0.89, 1.06 | 0.89, 1.07 | 0.89, 1.07 |
| `rate-rises` | 0.97, 1.05 | 0.99, 1.05 | 1.05, 1.05 |
| `shallow-600ms-10M` | 0.87, 1.06 | 0.99, 1.06 | 0.97, 1.06 |
| `shallow-80ms-2M` | 0.91, 1.11 | 0.92, 1.10 | 0.95, 1.10 |
| `shallow-80ms-50M` | 1.04, 1.05 | 0.98, 1.08 | **0.76**, **1.36** |

So 32, 32 and 30 cells passed, and no cell missed twice. No run of the earlier code with a sound reference exists on the same machine. On five busy cores it missed 3 of 28 cells, with 0.61 to 0.70.

| Miss of the final run | What stands in the way |
|---|---|
| `20ms-1G` | It is above the rate of concentration, so it has several connections, and the queue dropped 20% of the payload. Single requests took 2.2 to 3.0 s, the link fell to a fifth of its rate twice, and 16% of the frames were repeated. The earlier code had 0.81 and 1.28. |
| `large-messages-1M` | The link was full throughout, and one of the five messages crossed it twice. The logs have three ejections. |
| `shallow-80ms-50M` | A direct request took over 9 s, and 31% of the frames were repeated. The logs have four ejections. We suspect that one moved the concentrator. |
| `3s-10M` | Not traced. TCP takes about 250 s, and the other two runs 225 and 245 s. **One of the last changes may have caused it:** the ends that keep their roles, or the size from the first request's end. |

## The other checks

They ran on the final code, beside cells of the matrix. The link has 80 ms and a queue of 100 ms, unless the row says otherwise.

| Check | Result |
|---|---|
| The round trip rises to 1 s | 200 of 200 messages |
| Messages of 1 MB use 40% of 10 Mbit/s, at 40 ms | Twice 1.1 times the payload, no view change, and a p99 of 1.0 and 1.1 s. The second run had **1.5 times**. |
| The same at 4 Mbit/s | 1.2 times, **2 view changes**, 3.2 s. Three runs with the first and second code had no view change. |
| A firewall inside a site drops idle flows | No delay, on five busy cores |
| A container of 512 MiB | 256 MiB resident |
| The two input errors | Both name their cause |
| 1% loss at 2,000 msg/s, worst p99 of three intervals | 926 and 455 ms. With the first code 391 and 512 ms. Both runs **failed** with the second, beside some 40 starting JVMs. |
| A publisher offers 2.4 times the link for 40 s | At 10 Mbit/s, twice, and at 50 Mbit/s: 87 to 90% of the link accepted, no view change, and small messages up to 1.4 to 2.7 s late. **At 2 Mbit/s the view split.** |
| Limits of 8, 2 and 16 Mbit/s, the first set during a split | 8.3, 2.2 and 16.4 Mbit/s of IP packets, each from the first second |
| The status of a split with 60 MB | 62.7 MB owed. The merge time is null and its metric absent, until a limit is set. |
| The path drops packets above 1,400 bytes | The receiving site reports `link_stalled` within 10 s. The sending site reports only `partial_view`. |

Failover at 100 msg/s, as the highest latency in ms. Three runs of each version ran at once.

| Fault | 0.3.0 | Final |
|---|---|---|
| A server pauses, 6 samples | 347 to 370 | 348 to 383 |
| All flows expire, 15 samples | 567 to 659, median 581 | 556 to 702, median 603 |

## Open

- The four cells above, and messages of 1 MB at 4 Mbit/s.
- At 2 Mbit/s an excessive publisher splits the view. Admission's first limit is 8 MB/s, and we suspect that 3 s of the link are queued before its first feedback.
- In the simulator at 3 s, 1 of 11 runs formed no view in 60 s, against none of 14 without the concentrator. The servers of a site pull each other from the tree back to ranges.
- With the concentrator, a detour was found or judged late at 2 of 9 seeds: 32 s in place of 25, and 22 s in place of 15. Its test then failed, so a short path is now concentrated only in a cluster of two sites. That followed the final run, whose clusters have two. Detours have not run over kernel TCP.
- With three or more sites, a short and narrow link still has several connections. No cell covers that.
- The simulator has no model of BBR, so only the matrix covers the startup window and the pools.
