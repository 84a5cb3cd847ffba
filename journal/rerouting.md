# Rerouting while links flap

## Problem

With 14 sites, 80 ms round trips and new cuts every 1 to 5 s, p99 between connected servers was 2.2 s on 28 machines. The
target is 250 ms. The simulator showed the same: a server's p99 in 10 s was up to 1,529 ms in four seeds.

## What the tail was made of

A trace of every fetch and held batch gave five separate causes. Simulated figures are the worst p99 of four or six
seeds of 40 to 60 s.

| Cause | Evidence | Change | Result |
|---|---|---|---|
| The simulated subscriber read backlog from disk, one batch at a time | Its server held nothing while it was 1.4 s late. The simulated cache was 1 MiB. | A cache of 16 MiB in the scenario | 308 ms, together with the next row |
| Two sites lost their only path at the instant when another came up | Every remaining case above 450 ms | Reported apart; see below | |
| A gateway followed its site link to another server of the cut site | That link pings slowly, so it still looked alive. The gateway waited 200 ms more. | A remote parent is replaced only by one that answers, or whose batch depends on the missing one | 308 to 241 ms |
| A heal showed only after up to 1 s | The connect timeout was 950 ms, and each side ended the other's handshake once a second | The timeout is twice the round trip, at least 200 ms; the node replaces connections every 5 s | 1,393 to 770 ms for paths that do not overlap |
| Subscribers to views waited out rounds of over 1 s | Seen with 140 servers | A round ends when its coordinator is cut off, and a ping that waited for a handshake no longer counts as a round trip | 625 to 473 ms with 28 servers, in the seeds whose paths overlap; not separated |

On machines, two more:

- **Clocks.** The hosts' clocks differed by up to 132 ms, which all earlier latencies include. Aligning them took p99
  without faults from 240 to 200 ms.
- **Receive windows.** `ss` showed connections limited by the receiver for 5 to 44% of their busy time. Peer sockets now
  start with a larger buffer. p50 went from 105 to 96 ms, in one run each, so the gain is not established. Linux still
  opens the window only as data arrives.

## Wrong guesses

- BBR's pacing was not the cause: CUBIC gave p99 250 ms against BBR's 200 ms.
- Switching parents after 60 ms of silence in place of 110 ms was not built. Busy machines pause for that long, and each
  false switch sends a round trip's worth of batches twice.

## Paths that do not overlap

The schedule redraws all cuts at one instant. So two sites can be "connected at every moment" although the link that
joins them now was cut until this instant. A message that was in flight then needs a TCP handshake, a greeting, a ping
and a fetch: five round trips, or 400 ms. No timer reaches 250 ms for these pairs; a transport with fewer round trips might, so
[the review](fault-test-review.md) kept the target for them, and it is missed. Keeping connections through a cut
would leave them to TCP's backoff, which is slower.

A [review](fault-test-review.md) counts these pairs as a missed target, and the larger cache as a weaker test.

## Balanced relay trees

A hash ordered each stream's tree. With 23 streams, a server's sent bytes then have a standard deviation of 0.21 times
the received ones, so the busiest of 320 would exceed 1.5 (computed). Trees are now rotations at evenly spaced offsets.
With 2 sites of 14 servers the highest ratio was 1.24 to 1.38 in three runs.

Each stream of a small site now has its own sender, which only the yielding of the link's window coordinates. The peak of
held messages in a merge rose to 1,670, so a stream with a long lead now yields 15% in a round trip in place of 5%: 700 to
1,290 in six seeds.

A model of 320 servers, in which one site sends half, gives these highest ratios of sent to received bytes over ten choices of
sequencers. The hot site's mean is 1.3 in any design in which it supplies all other sites itself.

| Streams of the hot site | 2 | 3 | 5 | 10 | 19 |
|---|---|---|---|---|---|
| Evenly spaced rotations, as built | 1.62 to 1.79 | 1.62 | 1.44 to 1.54 | 1.42 to 1.49 | 1.35 to 1.42 |
| Other sites fetch only from a tree's leaves | 1.62 to 1.69 | 1.53 to 1.62 | 1.49 to 1.52 | 1.40 to 1.47 | 1.42 to 1.47 |

The second adds a hop for no clear gain, and was not built. The railway's peak has 10 hot streams.

## Rerouting on evidence

The simulator ran 24 schedules of 30 s with the recorder's rule for held messages, a hot site and a 16 MiB cache. That gives 72
intervals, each with the p99 of its worst server.

| Change | Typical interval | Over 250 ms | Over 1 s | Worst |
|---|---|---|---|---|
| None | 215 ms | 17 | 2 | 1,115 ms |
| A gateway leaves its parent after one missed ping, if a third site's batch already depends on the missing one | 190 ms | 15 | 2 | 1,196 ms |
| Also: both data lanes connect at the first ping, and a server announces a stream whose backlog begins to arrive | 188 ms | 11 | 0 | 822 ms |

The first change is the 60 ms timeout that was rejected above, made safe by its condition: a paused parent has sent the batch to
nobody, so no such dependency arrives. The other two came from traces of the intervals over 1 s, and were not measured apart. Each hop
of a new path had paid 160 ms for the backlog lane's handshake, and the second hop began only at the next periodic search.

Of the five slow intervals that were traced, four had paths that do not overlap. A healed link carries its first ping after 220 to 460 ms: up to 200 ms
until the next connection attempt, then TCP, the greeting and the ping. Sending frames behind the greeting would save 80 ms
and still miss the target.

On machines, 14 of 61 intervals then missed 250 ms, against 17 before. But that schedule had two cases over 1 s:

| Case | Cause | Change |
|---|---|---|
| 1,147 ms | Two sites lost their link just as a third one returned, which was then their only path | For about 10 s, connection attempts follow each other at 100 ms, not 200 to 300 ms |
| 1,384 ms | One site got nothing of some stream for 2 s while no link changed. That matches the timeout for a silent data connection; it was not traced. | A gateway leaves a parent whose data connection is silent for 150 ms, if a third site has the batch |

The run has not been repeated with these changes.

## One mechanism for parents

`StreamFetch` held the request, the news of holders and five rules for leaving the relay tree. The first two are now `FetchRequest`
and `MissingRange`, and the reasons to leave a parent that still sends are in one method. One score for all candidates was considered
and rejected: lag, link capacity and tree position have no common unit. The stalled-tree rule still repairs the cycles that different
rosters can cause.

## A server that is cut from its site

An audit on machines had one interval with a p99 of 1,117 ms: a split had left one server with another site only. We guessed that it
asked its dead site peers for custody first. Ranking responsive servers higher is right, but changed only one of twelve simulated
cases, from 648 to 570 ms.

The records had no roles, but in the simulator the cause was in the other site. Its gateway had no link to the survivor, and the one server that had a link waited 500 ms plus
150 ms for each position in the tree before it used it. That delay exists so that a batch enters a site once.

| Option | Verdict |
|---|---|
| A shorter delay | Not built. When a gateway's counterpart dies, all 22 other servers have a link, and would use it together. |
| A remote custodian fetches straight from the sequencer | Not built. It would not bring the end of the previous sequencer's stream. |
| The survivor answers the gateway directly | Not built. New connections cost four to six round trips. |
| A server with a working link offers it, and the gateway accepts one offer | Chosen |

In 90 simulated cuts, with 3, 5 or 7 servers in each of two sites at 80 ms, the longest delay had a median of 811 ms and exceeded 1 s
in 22 cases, up to 1,767 ms. It now has a median of 521 ms and is at most 793 ms. The same change stops a gateway from choosing a link
that has just gone silent, which had cost 260 ms in one flapping trace.

That shifted the timing of `degradedServerLosesItsRolesAndSlowsNobody`, and a server with syncs of 2 s stayed its site's leader: it
had lost that role only by falling 3 s behind. Such a leader now resigns.

The same test then showed a server with 2 s of jitter fetching from the other site for itself, for over 1 s at a time. It now prefers
any live server of a working cell, and as a degraded server it waits 5 s before it searches other sites. One case still failed. A trace showed
that all of that server's links inside its site were down at those times, so fetching from the other site was right, and the test wrong.
It now counts only the samples in which such a link is up.

## Flapping on one machine

28 servers, the proxy and 56 subscribers shared 19 cores at 1,000 msg/s, while other work used the rest. Three runs had a stall of 1.5 to
2.9 s at every subscriber of the large component, each after 115 s of traffic. We suspected the last heal, then the cost of the latency
filters, then a checkpoint. But the servers had no pause and no gap in their sends. The stall was gone once the subscribers' JVM ran without C2,
which points to a deoptimization in all of its threads at once. The run now uses only C1 in that JVM and in its servers.

The other slow deliveries had two forms:

| Form | Time from the last batch before the cut |
|---|---|
| An ordinary reroute, 280 to 340 ms | 145 ms to the request, since a third site's evidence comes no sooner than two missed pings; 90 ms for the answer; 25 ms to deliver; up to 40 ms before the seal |
| Paths that do not overlap, 800 to 960 ms | 250 ms to connect, 200 ms until the third site has the backlog's start, 200 ms until news of its end arrives, and 150 ms to fetch and deliver |

Not built: a standing request at a third site as soon as a gateway loses its link. It should save 200 ms of the second form, but every
real split would then start its merge over two hops.

The three runs before that change had worst intervals of 2,867, 2,293 and 1,466 ms. A run of 10 minutes on the 19 cores had one of 1,859 ms,
between sites whose paths did not overlap. It had no trace, and the first 4 minutes of its schedule did not show it again. The figures in
`docs/multi-host.md` are from one later run with a new seed, on all 32 cores, four of which also ran builds.

Live heap rose from about 25 to 35 MiB in both long runs. In a run with three sites, two class histograms 5 minutes apart differed mostly
in `BatchLocation` and `RangeIndex.Entry`, which the index block cache holds. No run was long enough to show the plateau.

Before these changes, 57 simulated schedules of 30 s had no interval over 1 s. The worst p99 was 895 ms, and the slowest message in it took 1,031 ms.
