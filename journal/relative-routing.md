# One relative rule for the parent

## Problem

Five detectors with absolute timeouts chose a stream's parent. Under uniform overload all of them fired, each stalled fetch broadcast a
search, and each remote holder opened a link to answer it. Three more faults were reproduced in the simulator:

| Case | 0.1.0 | Now |
|---|---|---|
| The only path leads through a site that needs 3 s for its own backlog: slowest message | 3,621 ms | 560 to 800 ms |
| A link carries two thirds of a live stream's rate, and every ping | 206 of 250 messages over 1 s | none |
| Two sites of 23 and twelve of 2, six hot streams: highest ratio of sent to received bytes | 4.31 | 1.42 |
| `Offer` and `Credit` frames for each `Transfer`, 3 sites of 12 | 2.01 | under 1.3 |

## How a server learns who is ahead

| Option | Verdict |
|---|---|
| Ask the neighbours when a stream stalls | Not built. Lateness would still create work, and a slow stream looks stalled after each batch. |
| Every stream on every link, every 100 ms | Not built: 690 KB/s out of each site of 23, at idle rates (computed). |
| Standbys at the grandparent and the root of each tree | Not built. With 14 or more streams that is every server of the site, 220 frames a second (computed). |
| Deltas to all once a second, and promptly to a few that watch | Chosen. Two ring neighbours cover all streams of a site in two frames. |

The slow deltas also replaced the announcements after a heal, the searches for second copies, and those for what a client's token names.

A bitmap of the sites that each server hears was planned for replacing a gateway. It was not built: idle links ping once a second, so
after a cut the role would pass through 22 servers that still believe in their links. Forwarding solves that case with the tree unchanged.

We expected to delete the `rooted` flag. A move to a server that is ahead forms no cycle, but the return to the tree can, so a route with
three values remains. `BacklogRoute` and `LinkRates` remain too: of two sites that both have a whole backlog, neither is ahead.

## A relay that is behind

A larger first window helps only after a short split, so the relay forwards instead. Forwarding for everybody would carry a backlog over one
link once for each site behind it. A server therefore uses a remote relay only if it is nearer to the source than to the relay.

## Sending to the custodians

| Rule | Result |
|---|---|
| Always | One more copy of every batch in a site of four. A catch-up on a full site network took 10.1 s, against a limit of 7. |
| After 40 ms plus twice the sequencer's sync | 9.1 s. The queue on the network made every batch late, so lateness created work. |
| After 40 ms plus three times the delay of the first copy (chosen) | Under 7 s |

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| The timeout includes the parent's round trip | A growing queue raised the timeout as fast as the lag, and the path was never left | The standby's round trip, which is the cost of the move |
| A parent that has the batch and does not send is at fault | A server with a stalled disk went from parent to parent, and took 2 MiB from each | Its own sync and queue delays extend the timeout |
| A move is cheap | On a full link of 500 KB/s each move queued another 2 MiB, and 2% of the overload seeds did not recover | A feed starts with 256 KiB, and no timeout runs while an abandoned request drains. The six known seeds then passed; the changes were not measured apart. |
| A parent that sends nothing for a second is cut off | A batch of 512 KiB takes longer on a full link, so all servers of a site fetched it | A standing queue in the round trip marks the link as full, and lateness adds no request to it |
| Any standby will do | A forwarded path has a local round trip, so it timed out first, and shared the narrow link | It replaces only a parent that has nothing in flight, or is silent |
| One sample of a standby's lead suffices | It restarts whenever the awaited batch arrives, so a growing lag can show twice as late | Up to 32 reports are kept |
| A lead that began before a cut still counts after it | All servers of a site fetched the backlog at the heal: 1.56 times its size | A lead is no older than its link |
| A site always has a standby | In a site of two, a silent parent cost 1.5 s or more | A server whose parent is silent may use another site |
| The first link that heals is a good parent | The move to the tree's link 300 ms later restarted the backlog's window | Backlog waits 100 ms for a remote standby |

## What it costs

The [hedge](hedged-rerouting.md) moved on silence alone, and the rule needs evidence. Simulated flapping of 14 sites, 20 schedules of 30 s,
with two remote standbys; p99 of the worst server in each 10 s:

| | Median interval | Over 250 ms | Worst |
|---|---|---|---|
| 0.1.0 | 124 ms | 8 of 60 | 506 ms |
| The rule | 215 ms | 13 of 60 | 538 ms |

With 5 sites, the worst of 300 intervals had 664 ms, and the slowest message 787 ms. A third remote standby was added afterwards, and not measured alone.

A binary tree cannot keep the ratio of 1.5 with one or two hot streams: an interior server sends such a stream twice, which with its
share of the rest is already 1.48. Those rates are below 50 MB/s for the hot site.

## Flapping with real processes is worse on saturated processors

`bin/fault-runs flapping` with 28 servers on 16 cores, about 92% busy, on a disk that other work shared. Seed 7, 50 s, one run each:

| Code | Median interval | Worst interval |
|---|---|---|
| 0.1.0 | 352 ms | 438 ms |
| The rule, with the new membership and admission | 2,523 ms | 3,964 ms |
| The same for 35 s, with tracing | 880 ms | 1,728 ms |
| Also: a link is full only beyond the server's own queue delay, and a backlog does not return to the tree in its first 2 s | 983 ms | 1,540 ms |

A server used as much processor time as before. The worst intervals of three runs were near 4 s, so we suspected a frame that only the
4 s keepalive repeats. The trace showed no such stall. It showed busy processors marking nearly every link as full, and backlog changing
parents soon after each heal, which pauses it each time. The last row addresses both, but its gain is within the noise. The delay of the return was
removed again: it raised the peak of held messages by a third, and limited to third sites it failed the simulated flapping test. The cause is not isolated, and may not be routing alone.

An earlier build on a 32-core virtual machine, from which the host took up to 23% of the time, had 2 of 10 intervals over 1 s, with a median of 309 ms.

## The 4 s intervals were not processor time

We guessed that the new code cost more CPU time. Profiles of both versions were flat and had the same shape. With 16 servers on 12 busy cores,
the protocol threads took 5.1 cores against 4.5. After [longer cycles](cycle-moderation.md#contended-hosts), 28 servers on 16 otherwise idle cores gave (seed 7, 25 s):

| Code | Servers' cores | Worst interval, ms |
|---|---|---|
| 0.1.0 | 10.8, 10.4, 10.7 | 561, 528, 602 |
| Longer cycles | 11.1, 11.1, 11.1 | 487, 4,095, 1,679 |
| Also the fix of the first cause below | not measured | 3,932, 598, 573 |

The last code also had 3,964 and 3,194 ms in two of three runs on 32 cores. Two causes showed:

- **A cycle of parents behind links that seemed full (fixed).** The simulator had shown nothing, because its round trips were constant. With up to 120 ms of jitter,
  one of 12 seeds stalled for 6.7 s. Two servers of a site fetched from each other, and every standby's link counted as full, which forbids a move for 10 s.
  A gateway whose parent has nothing in flight now moves anyway, since that repeats no batch. The slowest message of 42 further seeds took 1,527 ms, and with 200 ms of jitter that of 65 took 2,990 ms.
- **The grant paces a short backlog (open).** In a trace of 28 servers on busy cores, the backlog of a split of 4.1 s arrived in 2 to 4 s, but was delivered at about the
  floor of 1.5 times its growth. The test counts a pair from 5 s after the heal. The initial window of 768 KiB is only about 64 small batches for all streams together. The runs on
  idle cores had no trace, so that they have this cause is an inference. An initial window of 3 MiB failed two cases of `GrantScenarioTest`, and was not measured with real processes. A later change gave large views
  a higher target lag; the flapping run has not been repeated with it.

We also suspected the backlog window of the link, since its learned tolerance had been removed. In the trace it was at least 131 KB in nine of ten samples.

## Even rotations

A gateway had to be the counterpart of its source. That tied each site's rotation to the source's rank, so the rotations were uneven even between sites of equal size.
A model gave these highest ratios of sent to received bytes, over 30 choices of sequencers, with 14 sites of 23:

| Streams of the hot site | 1 | 2 | 4 | 6 | 10 |
|---|---|---|---|---|---|
| Gateway tied to its source | 1.85 | 1.69 | 1.69 | 1.50 | 1.67 |
| Free rotation, offsets by the golden ratio | 1.54 | 1.54 | 1.54 | 1.46 | 1.39 |
| Free rotation, van der Corput offsets (chosen) | 1.54 | 1.54 | 1.46 | 1.46 | 1.39 |

The price is a link to the source where the two are not counterparts, and 1.5 s of duplicate traffic when it opens. Fan-out 4 had 2.57 to 2.75 in the simulator with the old rotation, for 3 ms less at p99.

With arbitrary sequencers the median is 1.49 to 1.57 under either rotation. The earlier test had such a choice, and passed by chance: a third to a half of the choices did. Not built: a tree index that the
sequencer encodes in the stream's id, and renews by a roll. Shorter branching would lower the variance too, but deepens the trees. The model omits forwarded runs, which add about 0.08 for JSON.

## Inventories

They were 58% of the control bytes of 1,000 simulated servers. Naming a stream's sequencer only once for each neighbour took the busiest server from 103,346 to 91,557 bytes/s, together with the new rotation.
The measurement starts 2 s after the cold start, while links to alternates are still open, so it overstates the steady rate.

## A server with jitter kept its own wide-area copy

With 2 s of jitter, its links in the site were up too briefly to answer a probe, and it fetched from the other site in 149 of 150 samples. Returning to any site peer that is known to be ahead changed nothing.
A server that is in sync with none of its site now returns without a probe, at most once a second: 1 of 150. Seeds 3 and 4 of `degradedServerLosesItsRolesAndSlowsNobody` still fail, on 1 to 4 samples; that was not traced.

## The 4 s intervals were a lost notice

Two of three flapping runs on an idle 32-core machine still had an interval near 4 s, and the value hardly varied: 3,964, 4,030, 4,063 ms. That points to a timer, not to
pacing, as we had inferred above. Four simulations with the same cuts stayed under 600 ms. Debug logs of real servers showed this chain inside one site:

1. After a heal, the parent's offer of a stream that had been silent for 5 s overtook the batch. The retry timeout ran from the last append, so it had already expired.
2. No batch had come on that lane lately, so the child replaced all connections to a healthy parent.
3. The transport reports no loss to a server that disconnects. The child therefore repeated only that one request.
4. The parent ended all its sessions, and its notices probably went into the old control connection.
5. The child learned of each ended session with its next credit. For a stream with no new batch, that is the keepalive after 4 s.

A server that replaces the connections of a live link now handles that as any lost connection, and a parent must have been ahead for half of the timeout.
Counting the whole timeout from the offer delayed the repair of a dropped last batch by up to 1 s, since offers follow a timer.

With both changes, the two failing seeds and a fresh one passed on an idle 32-core machine; the changes were not measured apart. On 16 cores of a busy machine, three runs still failed.
In the traced one, a backlog of 7,000 messages was paced at about 1.75 times the live rate, and messages between connected sites waited for it.
