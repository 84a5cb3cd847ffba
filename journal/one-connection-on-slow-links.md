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
