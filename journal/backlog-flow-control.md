# Backlog flow control

[Range fetch](range-fetch.md) has replaced much of this.

## Problem

A merge must fill a link's spare capacity and leave live traffic alone. The first version had one window for each
remote child, driven by the queueing part of the ping round trip, with a target of 25 ms. With real processes (200 Mbit/s,
80 ms, load average over 70) it took 20.6 s where the link allowed 10 s, and with one server paused for 80 of every 100 ms
the backlog only grew.

## Roofline

`backlog / (capacity - live rate)`, counting payload bytes. Two costs are outside that formula: about 1.2 s to find the
healed link, connect and open the window, and 3% of headers and control traffic at 2 MB/s. For the 22.9 s ideal of the runs
below, that makes 1.08 the best possible ratio.

## Changes

Simulator: 2 sites of 3 servers, 2 MB/s, 80 ms, 20 s of backlog in both directions, 12% live traffic. The figure is the time
until a server is within 0.5 s of the other side's live traffic, divided by the ideal. One seed each; four seeds of one
setting spread by about 0.05. Each column adds to the one before it.

| Case | First version | One-way delay | Roles, disk window, announcements, on/off read-ahead | Softer gain | Lead as priority | Detour |
|---|---|---|---|---|---|---|
| One stream a site | 1.13 | 1.13 | 1.13 | 1.10 | 1.09 | 1.09 |
| One stream a server, 70/15/15 | 1.83 | 1.17 | 1.31 | 1.25 | 1.12 | 1.13 |
| A member's disk takes 8 to 30 ms | 1.38 | 1.13 | 1.13 | | | |
| A sender is paused 80% of the time | not in 180 s | not in 120 s | 1.13 | | | |
| A receiver is paused 80% of the time | not in 180 s | not in 120 s | 1.38 | | 1.12 | |
| 12 restarts during the split | 1.51 | 1.19 | 1.15 | | 1.15 | |
| 200 s of backlog at 0.5 MB/s | 1.68 | 1.10 | | | | |
| 3 sites, one link a quarter as wide | 6.32 | | 6.17 (10 s backlog) | | 6.35 (5 s) | 1.22 |

The third column is four changes that were measured together; the rows show which one acts. The grant rate was rewritten in
the same step (journal/paced-merges.md).

- **One-way delay** was the largest gain, and no suspect on the list. A round trip sees the queues of both directions, so the
  direction that filled its queue first held the other at 17% of the link. Pings already carry what is needed: the peer's
  send time minus the echo is the outbound delay plus a clock offset.
- **Paused servers** answered pings and synced quickly, so they kept their roles, and their pauses read as queueing delay.
  Paused time now counts as sync delay.
- **The disk rule** closed the window whenever a sync took over 50 ms, which a slow disk does without any load. It is now a
  window with a floor of 1 MiB. With no exception for a stalled disk, that floor let the server's memory grow with each new
  request, and `serverThatStoresNothingBlocksOnlyStability` failed.
- **Announcements** on a healed link save one search for each dead stream. We expected much; they gave 0.04.
- **Stopping a stream that is ahead made things worse** (1.17 to 1.31). The link fell idle until other gateways' windows grew.
  The lead now only orders the feeds of one link, and makes a window shrink while the link is busy.
- **How fast to yield.** Four seeds at 4 MB/s with an ideal of about 13 s: 20% a round trip gave 1.18 to 1.26, 10% gave 1.22 to
  1.23, 10% with a return to fast growth after 4 round trips in place of 10 gave 1.13 to 1.22, and 5% with that gave 1.13 to 1.16.
- **A full buffer hides the overshoot.** The softer gain let the initial window sit in the sender's socket, where backlog took
  its fair share against live traffic: `PacingScenarioTest` failed with 1,466 ms. Subtracting all acknowledgement latency beyond
  the round trip and 30 ms fixed it and cost throughput (1.22); doing so only above 42 ms of delay gave 1.14, and with a margin of
  60 ms, 1.08.
- **Detour.** A site behind a narrow link paced its whole view. Its gateway now tries a site that is ahead.

## Delay that is not backlog's

On machines with busy processors the window sat at its minimum for over a minute, since pings waited for the processor.
A feed may now always send 9/8 of its stream's growth, and a delay that stays high for 4 s while the window has collapsed is
taken as the link's, up to 80 ms. With 0 to 100 ms of jitter on every packet the ratio was 2.01 (measured with a wait of 2 s), so
heavy jitter still halves the rate.

All senders pause for the same 100 ms of every 25 s, so that the minimum delay is seen again. This is from reasoning about
long merges; its own gain was not measured.

## A nearly full log

100 million empty messages a side (910 MB) with a budget of 1,330 MiB, at load average 120: the transfer ran a quarter of the
budget ahead, which used up the room. Sends were refused, pacing switched off, and one subscriber fell behind the trimmed
history. Held backlog is now limited by the unpinned room.

## Not done

- One window for each pair of sites. It needs one gateway for all streams of a site, which gives up the striped trees.
- Striping one stream over several paths.
- Merging small batches.

## After the views merge

On 28 machines live p99 reached 3.3 s just after the views merged. By reading, a feed that was 0.5 to 1 s behind became backlog
even inside a view, where all live traffic waits for it, and each change of lane stopped it for a round trip and a sync. A view's
own streams are now never backlog, and a feed that has caught up resends its last round trip on the live lane in place of waiting.
The old failure could not be reproduced on one machine, so the cause is inferred. Afterwards, 28 servers in 14 sites on 32 cores
had p99 under 200 ms in every second from the end of the backlog on.

## Real processes

200 Mbit/s, 80 ms, 300,000 messages of 2 KB a side; the limit is 27.7 s.

- Transfer takes about 94% of the spare capacity and ends after about 30 s. Two senders with batches of 512 KiB make the queue swing
  between 0 and 100 ms, so the link is sometimes idle.
- The streams of one side drift up to 3 s apart, and that remainder is delivered afterwards at the grant's pace. This grew with the
  number of streams: 1.12 times the limit with two a side and grants in messages, 1.15 to 1.25 with grants in work and up to seven.
- A target delay of 45 ms gained nothing (1.24) and failed `PacingScenarioTest`.
- A long lead of 1 s with bursts of 10 ms gave 1.41 and 1.44, on an overloaded machine. It was dropped without a clean run.
- With six streams and one link of 50 Mbit/s, the detour took 81 s once and did not end in 70 s once. A stream that got ahead on the
  wide link yielded it, looked slow in the trial's last second, and went back for good. Judging the whole trial and retrying sites
  gave 37 s.
- A stream that yielded the link for over 5 s looked stalled to the gateway's children, which then fetched it over the wide area
  too: 1.06 and 1.11 times the stored size. A stream with held batches no longer counts as stalled: 1.01 in both runs. The figures
  for a slow member and for unequal links were measured before this change.

## The last 15%

The same case on 8 cores. Each server printed its windows, and each stream's held bytes, four times a second. Of 34.2 s against a
limit of 28.0, connecting took 0.7 s, transfer 31.1 s, and delivering the 90 MB that were then held 2.4 s. Each row adds to the one
before it.

| Change | Times the limit | Live p99, ms |
|---|---|---|
| None | 1.22, 1.24 | 111, 156 |
| [A relative target for syncs](sync-delay.md) | 1.22 | 143 |
| No minimum rate for a stream that is 1 s ahead; that minimum had sent 70 MB of one stream too early | 1.31, beside another run | 741 |
| A yielded window stops at 1/16 of its peak, regains 15% a round trip when delivery waits for it, and changes by time rather than by batch; the grant allows 6,000 batches a second in place of 2,500 | 1.16 | 77 |
| Gain 0.12 in place of 0.25, and yield 0.1 in place of 0.15 | 1.10 | 124 |
| One task reads up to 64 small batches of a stream | 1.11 | 67 |

The third row alone made the end worse: nothing kept a yielding window open, and the last stream needed seconds to regain the
link. The parts of the fourth row were not measured apart. The read-ahead gained nothing without a cap (89,000 to 91,000 msg/s against
89,000 to 94,000), so its one figure above may be noise.

**Unequal links.** The wide link was idle for the last 12 s, while two streams in turn crossed the narrow one. Each trial had doubled
the wait for the next, and no stream with under 4 s left was given one.

| Detour | Times the limit | Live p99, ms |
|---|---|---|
| As before, with the third row above | 1.82 | 189 |
| With the fourth and fifth rows; a trial after 1 s, and backoff only after a trial that failed while the stream was the limit | 1.54 | 311 |
| A stream that is ahead keeps its detour; with the read-ahead | 1.41 | 192 |

**A flapping link.** Each 3 s window carries about 62 of 75 MB. Connecting and asking takes 0.25 s, and a cut discards the batches in
flight. Shortening that would mean sending on connections that may be dead, so it was not tried.

The ratios of 1.39 to 1.45 for that link were partly an error of the benchmark. It stops cutting once the sides have converged, but
counted the timely messages of the next planned cut as held. One run printed 43.0 s, or 1.39, where the traced server had delivered everything
after about 37.8 s, or 1.22. Only late messages count now, and the
next run printed 37.8 s, or 1.25. That is a change of measurement and no gain.

The lead and the detour were later [replaced](backlog-routes.md).
