# Backlog from site to site

## Problem

After a long split only two custodians have a chunk, and up to 13 sites need it at the same time, since one view paces them all.
[On 320 machines](range-fetch-on-machines.md) most of the 813 stalls of two merges were for a range with one or two known holders. The median host could send 119 MB/s, which is less than two copies at the merge's rate.

The simulator had no limit on a host, only on the link between two sites, and so never showed this. `Settings.hostBytesPerSecond` now gives each server an interface that its connections share.

## Options

| Option | Verdict |
|---|---|
| Finer custody | Not built. The simulated chunks are already 256 KiB, a hundredth of the machines', and the rows below show the failure all the same. The source site still sends 13 copies, and forwards each once more. It would also multiply the custody metadata, and not help stored data. |
| One forwarder for each piece at the source, which answers all sites from memory | Not built. It relieves the custodians, but not a small source site. |
| Take a range from any site that is ahead | That was the rule before. No site is ahead while all wait for the same custodians. |
| **A tree of the view's sites for each stream** | Chosen. A request waits at the parent's counterpart, which needs the range itself, so there is no announcement and no further transfer inside the parent. |

A waiting request does not make the parent fetch. If it did, a child could fill the parent's link past its window and the operator's limit.

## Runs

Simulated: site 1 was alone, and 13 sites of 2 servers fetch its backlog. Each host sends 8 MB/s, round trips are 20 to 80 ms, and each cell is one seed.
A cell has the seconds from the heal to the last delivery, and the most copies of the backlog that one server sent. One copy takes 3 s, or 6 s in the second row.

| Source site; backlog | Before | Tree |
|---|---|---|
| 6 servers; 24 MB in 2 streams, mostly released | 19.9; 6.0 | 7.5; 1.9 |
| 12 servers; 48 MB in 2 streams, mostly released | 30.9; 4.8 | 13.6; 1.9 |
| 2 servers; 24 MB in 1 stream, not released | 13.0; 4.0 | 10.6; 3.0 |
| 6 servers; the same | 6.2; 1.7 | 7.6; 1.8 |

The wide area carried 1.02 to 1.07 times the payload for each site, before and after. `SiteTreeScenarioTest` has the case with sites of one server, and a parent that fails.

**Under load.** `LoadedMerge` ran with a hot site of 8 servers, 13 sites of 3, pausing hosts that send three times the load, and logs that hold half of a split of 14 s. Its subscribers allow a merge in about 10 s.
Without the tree the median backlog grew from 956 to 1,612 messages in 20 s. With it, it fell to 712. Each is one seed, and both were stopped there for lack of time, so **neither is shown to end.** Both waited mostly for grants.
Requests to owners failed 1,431 and 603 times. Limiting penalties to 1 s made no difference.

## Wrong guesses

| First version | Result | Change |
|---|---|---|
| A parent gave up a request that it had not itself sent for 500 ms | Its children's windows ran ahead of its own, so they went to the grandparent, which was the busiest site. One server sent 2.9 copies. | It keeps a request while its fetch of the stream is in progress: 2.4 copies, and no failed request |
| The tree for every range that only one site has | The last row took 9.5 s, since six holders are faster than two parents | Each server that has the range supplies one site. A source site of 13 or more servers uses the tree only for released ranges. |
| A child could also ask any site of the view that had the range | Roots sent up to 3.1 copies in place of 2.9, and the second row took 11.6 s | Inconclusive. It asks only its ancestors, which bounds what a site sends. |

## A server that is far behind

site4-7 ended the run on 320 machines 3.8 million messages behind. We had blamed its fetch from two custodians. Its samples show that **its host was the limit.**

| Seconds of the run | 438 to 462 | 462 to 498 | 498 to 533 |
|---|---|---|---|
| Cores of 6 that the hypervisor withheld; idle | 3.4; 0.9 | 3.1; 0.7 | 3.4; 0.6 |
| Delivered, thousand msg/s | 38 | 92 | 112 |
| Backlog received, MB/s | 23 | 55 | 66 |
| Waited for a range | under 5% | 38% | 7% |
| For its own thread, disk, grant or subscriber | 99% | 61% | 91% |

Before the run that host had measured 53 MB/s received and 39 MB/s synced, against 119 and 143 at the median. So it received at its capacity, also while it waited for ranges. It left its view when the links began to flap,
and the load of 150,000 to 263,000 msg/s then exceeded what it could deliver. It gained from the moment that the load fell, and the run ended 35 s later.

On a healthy host the fetch is not the limit. Simulated, a server that lacked 200 MB, most of it released, had it after 1.3 s, and after 3.8 s with hosts of 30 MB/s. `CatchUpScenarioTest` returns one under live traffic:
it takes 3.4 to 3.8 s in three seeds, where one host would send the bytes in 2.7 s. Live p99 at the worst other server is 119 to 150 ms, against 40 to 47 before its return. So nothing was changed for it.

## Small sites, on 160 machines

In a run of 160 hosts at 150,000 msg/s, the servers logged about 860 waits of 1 to 10 s for a range. Three quarters were for four batches that a cut had just made unreachable, so the large sites rarely stalled in a merge.
The site of two did. We first thought that its healthy server delegated to an ejected one. The samples show the reverse: **the healthy server was the ejected one,** and so got all of its backlog through the slow host, for up to 2.8 s a request.
A request is late only relative to one on another path, and it had no other. It kept lagging, stayed ejected, and waited 35 to 60% of the time for a range.

| Change | Effect |
|---|---|
| If the only holder in the site takes over 300 ms, and one of the two servers owns no pieces, a request goes to a remote holder that is expected to answer sooner | The table below |
| Sites of up to two servers come last in the tree | The slow host had been a parent of large sites. In a cluster of mostly small sites the larger ones now carry the tree: in `smallSitesAreLeaves` a server sends 2.8 copies. |
| An ejected server is no parent, since the view does not wait for its fetch | Not measured alone |

Simulated, a server of a site of two returns after 10 s at 1 MB/s, and its peer is slow. The cells are the seconds until it has caught up, for one seed.

| The peer has | Before | Bypass only while the remote window is open | Bypass |
|---|---|---|---|
| A disk that takes 100 to 400 ms | Over 40 | Over 40 | 2.5 |
| A 25th of the processor time | 11.6 | 3.5 | 2.2 |
| A site network of 1.5 MB/s | 19.8 | 8.5 | 7.7 |
| That, and a wide area of 2 MB/s | 19.7 | 14.7 | 17.9 |

The middle version still gave the slow peer some requests, and delivery waited for each. The bypassed bytes cross the wide area a second time.

## Kills on real processes

Site 1 has 4 servers and logs of 96 MiB, and stores 98 MB while it is alone. Three sites of two then fetch that over links of 10 MB/s, so the limit is 9.8 s. Each row is one run at e3ee7729 on 4 shared cores, with no live load and no subscribers.
The kills come after about a quarter of the merge.

| Killed, and for how long | The other receivers have all, s | Their longest pause, s | The restarted receivers have all, s |
|---|---|---|---|
| None | 11.6 | 0.7 | |
| site1-1, 6 s | 11.9 | 0.6 | |
| site2-1, 6 s | 12.4 | 1.4 | 17.7 |
| site1-3, site3-1 and site4-2, 12 s | 10.9 | 0.8 | 24.0 |

## Open

- Where all sites are small, a site of one server sends two whole copies of a stream in which it is a parent. In a site of two, one server can own nearly all pieces, and then sends three, as in the third row.
- An ejected server of a site of two still waits for the ranges that its peer has not fetched yet.
- After a split that is longer than the logs, the first 2 to 3 s of a merge go to holders that have released the range.
- When a parent or a holder stalls, the servers that wait blame the piece's owner, and suspend it for nothing.
- A server that fetches alone gets a site's released ranges through the few servers to which it has links. site1-13 forwarded up to 55 MB/s. Links to the custodians would spread that, at the cost of up to 300 links for a server that is already slow.
- Every server still asks the stream's site for holders, although only the roots use the answers.
