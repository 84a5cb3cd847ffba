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

## Special cases that should be one mechanism

`StreamFetch` has separate rules for leaving and rejoining the relay tree: a lagging parent, a stalled tree, a likely cut, a
detour, and an exemption from yielding to backlog. One selection of the parent should replace them. The stalled-tree rule only
repairs cycles, which arise because `RelayTree` depends on each server's own roster. `Links.maintainSiteLink` has collected
special cases too. Neither was restructured, since that changes timing and needs the fault runs again.
