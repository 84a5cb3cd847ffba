# Rerouting before a batch is known to be missing

## Problem

After the work in [rerouting.md](rerouting.md), 32 of 61 intervals of the flapping run missed 250 ms, and one earlier interval of 1,859 ms
had no explanation. An ordinary reroute waited 145 ms for a third site's batch that depends on the missing one.

## A hedged request

A gateway now asks a third site as soon as its parent's ping is overdue, while the parent may still send. We had rejected a fixed timeout of
60 ms, since busy machines pause for that long. The threshold is therefore twice the greatest recent lateness of a frame on that link, and at
least 10 ms. A false alarm raises it, so a noisy link stops hedging.

| Choice of the third site | Verdict |
|---|---|
| The same one for all gateways of a stream | Not built. It would take all the traffic of a site that loses many links. |
| The next site in name order whose link has just carried a frame | Chosen. Two sites rarely choose each other. |

Simulated, 20 schedules of 40 s at 14 sites. Cells are the median interval's p99 at the worst server, and the intervals over 250 ms of 80.

| Rule | Direct link stayed up | Some path at every moment |
|---|---|---|
| No hedge | 190 ms; 3 | 202 ms; 19 |
| Hedge, and wait a round trip for its answer | 130 ms; 3 | 167 ms; 14 |
| Hedge, and go to a known holder at once (chosen) | 122 ms; 2 | 159 ms; 14 |

**Real processes gained nothing from it alone:** 30 of 62 intervals missed 250 ms, and one had 1,654 ms, which breaks P6. So we traced every
connection, request and wait of a real run. A harder schedule made the rare cases frequent: 5 sites, with 30% of the links cut, five runs of 3 minutes.

## What the traces showed

| Cause | Evidence | Change | By itself |
|---|---|---|---|
| A connection that closed right after its hello stayed established. Its channel was moving to the protocol's thread, and Netty then fires no `channelInactive`. All frames went into it until the next reconnection. | About 70 of 12,000 healed links took 1.3 s or more, where the others took 0.2 to 0.6 s | The move reports the closure | None of 21,000 took 1 s |
| Two servers of a site both had remote parents, so neither heard of the other's copy. Each batch waited out the 200 ms for a local copy, for up to 1 s. | 1,197 logged waits in the hard runs | Such a server asks its neighbours in the tree, and rejoins the tree sooner | 227 waits; in the simulator, 250 to 54 ms |
| A search came just before the batch, and the next one 200 ms later. It began only 150 ms after news of the loss. | 300 to 400 ms from the batch's arrival at the third site to the request | A gateway with no path searches at once and over each new link, and the other site answers again when it has the batch | 55 to 125 ms in most traces |
| The gap of a live stream counted as backlog once the view had split, and waited for a grant | 240 to 480 ms | Backlog is not paced within 1 s of the stream's last live batch | Only with the row above: in the simulator, a median of 1,070 to 820 ms |
| The run's own heap sample, a class histogram, paused a server for 135 to 535 ms | Most misses between directly linked servers followed one | It collects and reads the heap's size | About 110 ms |

The first cause probably also explains the interval of 1,859 ms, and the silent data connection on machines of 2 cores. Neither had a trace.
Its regression test then failed on 2 cores, through a second race: the protocol's thread could report the closure before the hello, which dropped the
connection's frames. The listener of the move is now added first. That took the test from 4 failures in 4 runs of 3,000 connections to none.

**Failed:** a gateway with no path took any site that announced the stream as its parent. The hard runs' slowest message stayed above 1.2 s,
because announcements came before the old link had failed, or from sites that fetched from this one. It was removed.

| Code | Worst interval of each hard run, ms | 14 sites, the same seed: intervals over 250 ms; worst |
|---|---|---|
| Before | | 32 of 61; 716 ms |
| Hedge | 667, 1,105, 1,425, 860, 1,097 | 30 of 62; 1,654 ms |
| Also local copies and the failed rule | 806, 1,130, 1,490, 487, 991 | |
| Hedge, closures, local copies and searches | 716, 995, 909, 491, 806 | |
| All changes, with tracing on | | 10 of 62; 761 ms |

The last row includes the shorter heap sample, so a part of its gain is the test's.

## Review

An independent review, and tests written for it, found more. Figures are simulated.

| Finding | Change |
|---|---|
| When a site is cut from all others, gateways hedge to each other and seem rooted. If one other server then regained a link, its offer was refused: 6.5 s, where the earlier code took 0.9 s. | A hedge that brings nothing ends after 1 s, and a gateway without a path accepts an offer. |
| A gateway without a path accepted every offer. With 23 servers a reroute took 250 to 390 ms, but up to three copies of the stream kept entering the site. | It accepts one. The bytes are as before, and so is the slowest reroute, 970 ms. |
| The question for a local copy went out in every tick of a busy gateway | It waits until this server's own copy has been durable for a tick. |
| With two sites, a server that was both gateway and leader lost its wide-area links. Nobody heard of the missing batch for 1 s. The earlier code had this too. | Servers offer their links as soon as their gateway has no parent: 1,380 to 520 ms. |

## What remains

The final code, with a new seed, missed 250 ms in 20 of 62 intervals, and its worst had 872 ms. Tests used two of the cores for half of that run. It had no trace,
so its slowest message, of 1,163 ms, is unexplained. In the merge of 14 sites, wide-area bytes went from 1.07 to 1.13 times the stored size to 1.09 to 1.16, in one run each.

A run of 35 minutes with 3 sites, before the review's changes and beside benchmarks, showed no trend in the heap: 26, 23, 18, 23, 28, 26, 21, 22, 28 and 30 MiB.
Its headers grew from 3 to 5 entries, which fails the run's limit of 1.5 times. A stream rolls only at eight idle entries.

- A pair whose only path breaks as another heals needs 230 ms to connect and two fetches: 500 to 800 ms.
- A stream that was already on a detour needs about 250 ms: 40 to seal, 80 in flight, 50 to notice and 80 to fetch.
- In the hard runs, single messages took up to 1,146 ms over a path of three hops, of which two were new.
- The one slow interval that had no such cause coincided with pauses of 50 to 110 ms in six servers.

## Further measurements

- **Failed:** asking for a local copy only at a server with no local child. A former child's feed stays open for a while, so the gateway's return
  took 151 and 153 ms in two of four seeds, against a limit of 150.
- With a third site that sends nothing, the hedge took the slowest simulated message from 319 to 325 ms down to 178 to 240, in eight seeds.
- Beside simulations on the same cores, the merge of 14 sites took 12.1 s at a live p99 of 578 ms, with 1.10 to 1.17 times the stored size.
  Without them it took 5.5 s. The merge over unequal links took 1.43 times its limit beside them, and was not repeated.
- The 35-minute run missed 250 ms in 24 of 212 intervals, and its worst had 884 ms. Its three sites formed 26 views a minute, below the run's minimum of 30.
- After the review's changes, 100,000 seeds with `--operations` and 1,000 with `--full-logs` had no violation.

## The substitute that left its link

In a site of 23 servers, replacing a gateway that had lost its wide-area links took up to 970 ms. A trace showed the substitute
leaving its link 20 ms after the gateway had accepted it. Its parent in the tree still claimed to be rooted, since that flag
moves one level in each tick. The site then had a cycle until another server's timeout.

Simulated, 2 sites of 23 servers at an 80 ms round trip, three streams, each server cut from the other site in turn:

| Change | Seeds | Slowest message of each gateway's cut, ms |
|---|---|---|
| None | 3 | 905 to 970, and once 271 |
| The gateway accepts a second offer when its parent is not rooted after 200 ms | 3 | 271 to 352 |
| **The substitute delays its first probe of the tree by 200 ms** | 6 | 232 to 292 |

The last prevents the cycle where the second only ends it. In the second after a gateway's return, wide-area bytes reach 1.9 times the payload with all three.

## The growing heap

With 14 sites the heap samples rose from 23 to 35 MiB in 10 minutes. Class histograms of one server, after 6 and 14 minutes, had 17.7 and 16.8 MiB
of filler: dead objects that the serial collector leaves in up to 5% of the old generation. The run now turns that off.
The rest went from 24 to 29 MiB, and about half of that was index entries, which checkpoints and the index cache bound.
Without the filler, the next run still rose from 20 to 31 MiB. Our guess is the index cache filling, but no run with 14 sites has shown the heap level off.

## A relay that is itself behind

That run (seed 5476124308236820661) broke P6 in one interval, with 1,171 ms. Sites 1, 11 and 14 had been apart for 3.8 s. Then the link between 1 and 11
broke at the moment at which both rejoined the others. The same cuts took 512 to 591 ms in three simulated seeds, and 425 ms in one seed before the change
to the substitute. So we repeated them with real processes for 80 s, for two pairs of sites, beside other clusters. The median interval had a p99 of 765 ms and the worst 1,892 ms.
One typical trace:

| ms after the change | Event |
|---|---|
| 200 | The new links are up |
| 370 | The other sites get the first of 4.3 s of site 11's backlog |
| 800 | One of them has the batch that site 1 lacks, and site 1 requests it |
| 890 | The batch arrives, 944 ms old |

A server holds a prefix of each stream, so it relays nothing new until it has the backlog. This delay grows with the length of the split.
Two options are untried: forwarding a fetch to the stream's site without logging its batches, and a larger first window for a backlog that a third site waits for.
One earlier run of those repeated cuts used an outdated build by mistake, and was discarded. Whether the change to the substitute made this case slower is not known.
