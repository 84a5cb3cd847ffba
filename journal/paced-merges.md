# Paced merges

## Problem

A server that delivers foreign backlog ahead of its view makes its new messages depend on data that the others lack. A
subscriber has the same problem in small: live messages wait behind the backlog in its queue.

## Paced against unpaced

Simulator, 3 sites of 2 servers, 80 ms, links of 2 MB/s and one of 0.5 MB/s, 20 s of backlog, before detours existed:

| | Live p99 between the two sites that stayed connected | Caught up after |
|---|---|---|
| Paced | 45 ms | 138.1 s |
| Unpaced | 72,162 ms | 138.5 s |

With real processes (3 sites, 200 and 50 Mbit/s, 80 ms, 300,000 messages a side), live p99 was 156 ms paced and 36,176 ms
unpaced, one run each. The unpaced run had not converged after 70 s, but the detour was unreliable at the time.

Pacing costs no convergence time when a link is the limit, so it is the default. `PacingScenarioTest` fails without it.

## The grant rate in messages

The first version started at 20,000 messages a second for each stream, grew 6 times a second while the lag was under 40 ms,
and stopped above 80 ms. Its faults:

| Fault | Evidence | Change |
|---|---|---|
| It could not see the client's queue of 16 MiB or the server's of 8 MiB | Real processes, 20 million messages of 32 bytes, load average 80: live p99 510 ms | The client reports how long events wait |
| The first grant was a burst | Simulator, 5,000 msg/s of backlog: live p99 475 to 754 ms | Start at the live rate, at least 1,000; then 3 ms |
| A grant that touched a batch released all of it, in each round | By reading | The excess is paid off while subscribers lag |
| Live batches behind backlog were exempt | With unequal links they were released in a burst at the end: p99 387 to 533 ms | A batch that has waited longer than a grant takes is backlog; then 45 ms |
| A lagging subscriber could keep two views apart for ever | By reading: the floor ignored the streams' growth | The floor is growth plus backlog over the remaining time |

A grant takes 0.1 to 0.3 s to show as lag. The rate grows up to 16 times a second at no lag and not at all at 40 ms, 1.5 times
a second for 3 s after any excess, and never beyond 4 times what is used. Between 40 and 160 ms the grant slows in proportion,
so that the queue drains without a full stop. These constants come from that delay and were not searched.

A fixed age of 300 ms for live batches was wrong: in a large cluster a grant takes longer than that, so each paced batch would
make the next one old, for ever.

## Slow subscribers

A subscriber of 500 msg/s, with 240 msg/s of live traffic, stretches a 23 s merge to 78 s, which is its own limit: 20,000
messages at 260 spare a second. The other subscribers' p99 stays at 3 ms. Its own was 838 ms at first and 443 ms in a shorter run
after the changes, so it still misses 250 ms; the likely cause is the initial rate, which is twice what it takes.

## Slow members

Options for when a member stops counting:

| Rule | Verdict |
|---|---|
| Never | One bad disk sets the pace of every site |
| When it is 5 s behind | Also drops a member at 70% of the others' speed, whose clients then wait |
| When the merge would miss its deadline | Switches pacing off exactly when a link is too narrow |
| When it stores under a quarter of what another member of its cell does | Chosen. Members of a cell share their links, so the difference is the member's. |

Only the last was built. `BacklogScenarioTest.stragglerDoesNotPaceItsView` compares it with the first.

## Large merges with real processes

Empty payloads, 2 sites of 2 servers, tmpfs, two full subscribers at each server.

| Backlog a side | Load average | Time | Live p99 | Note |
|---|---|---|---|---|
| 100 million | 22 | 10.5 s, 9.7 million msg/s | 381 ms, about 180 ms after the first 3 s | Before the baseline lag was capped |
| 60 million | 72 | 15.1 s, 4.0 million msg/s | 253 ms | The grant followed the subscribers' lag throughout |
| 100 million | 100 | 14.5 s, 6.9 million msg/s | 191 ms | Peak heap 311 MB |
| 1 billion | 170 to 210 | about 305 s; the other side under 125 s | failed | See below |

The subscribers are the limit, not transfer or delivery: held backlog stayed at its cap. In the billion run one side sat at the
floor of 2 million msg/s for minutes, and reached 10 million for a while. The rate could decay below the floor, where it had no
effect; it no longer can, but the run was not repeated. Some subscribers fell behind and were trimmed.

## Faults that real processes showed

Each server printed its grant rate, lag, held counts and windows four times a second. The earlier guess, that scheduling delay
on a starved machine caused the failures, was wrong: they all recurred with idle processors.

| Fault | Evidence | Change | After |
|---|---|---|---|
| A paused server counted its own pause as subscriber lag | Lag a constant 60 to 80 ms, rate stuck at 1,100 msg/s, no convergence in 70 s | Lag is measured as of the previous tick | 1.04 to 1.18 times the link's limit |
| The rate counted messages | Where 512 KiB batches gave way to batches of two messages, lag jumped to 340 ms and live p99 to 623 ms | The rate counts work | 381 ms |
| A stream that waited for a dependency gathered half a second of grant | The used rate jumped from 17 to 136 MiB/s in 0.3 s | The lead follows the stream's own use | 156 to 291 ms |
| A subscriber over 2 s behind stopped counting | The billion run | It counts until it is 10 s behind, or reads nothing for 5 s | `subscriberThatStallsDuringMergeBecomesLiveAgain`; the billion run still failed |
| A moment without room in the log switched pacing off | 200 million a side in 2,660 MiB: the used rate tripled, the lagging subscribers pinned the log, live p99 7,733 ms | Without room a server follows its own grant | 344 ms; the billion run passed |
| A subscription that waited for its cursor counted as live | Simulated merges with disk faults crawled at the minimum rate | It does not count | |
| The lag probe restarted from 0 when it was reached | Lag read 2,620 ms and then 160 ms, so a hopeless subscriber counted for ever | Lag is the age of the next record | |
| The minimum rate equalled the streams' growth, with a lead of one feedback delay | 28 saturated machines delivered half of the growth for 25 s | 1.5 times the growth, and a lead of three delays | Not measured by itself |
| Each foreign stream started at twice the hottest local stream's rate | By reading, after p99 of 0.8 to 1.3 s in the first seconds on 28 machines | Twice the mean | Not measured by itself |

## The grant rate in work

Work is bytes, plus 100 for each message and up to 32 KiB for each batch: a subscriber takes roughly 1 GB, 10 million messages
or 30,000 batches a second. With a fixed 32 KiB, a merge limited by a 2 MB/s link held its tail of small batches until they had
left the cache, and a member with a slow disk never caught up. So the batch cost always allows 2,500 batches a second, and later 6,000. A start
below that link's rate had the same effect, so few streams share an initial 8 MiB/s.

Time in the backlog, from the batches' timestamps, was considered as the unit and not built: it misjudges any backlog that was
written in bursts.

100 million empty messages a side, on 16 shared cores:

| Controller | Rate | Live p99 |
|---|---|---|
| The peak used rate times a gain from 2 at no lag to 0 at 250 ms | 6.2 million msg/s | 598 ms; it oscillated with a period of about 2 s |
| Growth of 4% for each feedback delay after any lag, rising to 25% | 4.6 million msg/s | 360 ms, and mostly under 200 ms |

The second was chosen. On 32 idle cores it gives 9 million msg/s at about 200 ms. Growth `g` a second builds a queue of
`g t² / 2`, which reaches 40 ms after 0.24 s at the highest growth, and about 120 ms before the grant reacts.

## One rate for all streams

The rate applied to each stream, so the subscribers' load jumped whenever more streams became deliverable. A busy site opens up to
six. On 32 cores the first three seconds of a merge delivered 5,000, 17,000 and 72,000 messages of 2 KB, and the fourth 320,000.

| Change | Reason |
|---|---|
| The streams share one rate, and what one cannot use goes to the others | `streamsThatBecomeDeliverableTogetherShareTheRate` |
| A merge starts at the total live rate | It started at twice the mean for each stream, of which often only one could be delivered |
| With no lag for a whole feedback delay, the rate doubles in each delay, up to 3 times its use | Grants arrive as bursts, so no lag means a mostly idle subscriber |
| A record counts as half a tick old when it is first seen | A lag under 20 to 40 ms at the server read as 0 |
| The first lag cuts the rate to 1.25 times its use | The faster growth overshoots further |
| The excess of a whole batch is paid off unless the subscribers are idle or have not lagged lately | With empty messages, use was 30 to 60% above the rate |
| The cost of a batch is fixed at the grant, not at its arrival | Small batches that arrived during the ramp cost almost nothing later |

They were measured together, one run each, with real processes on 6 cores unless stated.

| Case | Before | After |
|---|---|---|
| The test above, simulated: live p99 | 591 ms | 138 ms |
| 250,000 of 2 KB and a subscriber of 30,000 msg/s: that subscriber's peak lag | 281 ms | 119 ms |
| The same: time, and the other subscribers' p99, which peaks during the transfer | 12.6 s, 136 ms | 11.4 s, 228 ms |
| 100,000 of 2 KB over 200 Mbit/s, and a subscriber of 8,000 msg/s; before on 8 cores | 24.9 s, p99 157 ms | 39.8 s, 309 ms |
| 30 million empty messages, without the sixth change | 18.1 s, p99 418 ms | 17.3 s, 326 ms |

The run with 8,000 msg/s is probably a regression, and was not traced. One batch of 512 KiB takes that subscriber over 30 ms, so single
batches cross the target lag. Each crossing now cuts the rate, and their excess is no longer free.

Two other weaknesses remain. A merge ends with the live traffic that queued behind it, in small batches, and on saturated processors those
cost more than 32 KiB of work: p99 is then 350 to 440 ms for 2 or 3 s. And small batches raise the rate to hundreds of MB/s, so by
reading, large batches right after them reach a slow subscriber as a burst.

## A grant that never moves

A timeout of 5 s was first added to end the simulated stalls above, whose cause was the waiting subscription. A timeout is still
right: a site that cannot get a batch grants nothing and stays level for as long as nobody delivers that batch. But it released
the whole stream, unpaced. It now releases one batch, which is enough to make that site leave the view.

## Regression tests

Each test was run once with its fix reverted.

| Fix | Test | With it | Without it |
|---|---|---|---|
| The rate counts work | `GrantScenarioTest.largerMessagesLowerTheMessageRate` | p99 206 ms | 2,444 ms |
| No room does not end pacing | `logWithoutRoomStillFollowsItsSubscriber` | 260 messages queued | 900 |
| Lag of 10 s stops counting | `subscriberThatFallsTenSecondsBehindStopsCounting` | 12.9 s | Over 60 s |
| 1.5 times the growth | `mergeGainsOnLiveTrafficDespiteLaggingSubscriber` | 10.6 s | Over 60 s |
| The start is twice the mean | `hotLocalStreamDoesNotSetInitialRateOfEachForeignStream` | p99 170 ms | 525 ms |
| A pause is no lag; a waiting subscription is not live; an idle one holds back trimming | `SubscriptionsTest` | Passes | All three fail |

Cluster scenarios for the last row gave the same result with and without the fixes, since each needs an event in one particular
cycle. The lead that follows a stream's use, and the lead of three delays, have no test of their own.

## Open

- Transfer does not follow the subscribers' lag. A limit on its lead over delivery would blind the detour and the straggler rule, which
  both look for servers that are far ahead. It follows the [delay of syncs](sync-delay.md), which busy processors lengthen too.
- One billion run had a second with p99 of 1,368 ms, and was not instrumented. An instrumented run of 550 million a side, with the
  same ratio of log to backlog on 8 cores, did not repeat it. Its worst second was 485 ms. There, one server's subscriber lag went
  from 20 to 295 ms in half a second at a nearly constant grant, with syncs under 20 ms and room in the log. The grant keeps a
  subscriber near its limit, so a short loss of its speed becomes live latency. The subscribers' JVM had no pause over 60 ms.

## The shared grant rate on 32 cores

One run each, on different days, so the versions did not alternate.

| Backlog a side | Before | After |
|---|---|---|
| 100 million, empty | 11.8 and 12.2 s; live p99 194 and 246 ms | 11.5 s; 168 ms |
| 1 billion, empty | 97.6 s; 430 ms | 93.2 s; 199 ms |
| 2 million of 2 KB | 9.5 s; 311 ms | **15.7 s; 782 ms** |
| 4 million of 2 KB | 17.7 and 18.9 s; 444 and 533 ms | 16.7 s; **619 ms** |
| 100,000 at 14 sites | 11.1 s; 381 ms | 4.7 s; 301 ms |

The run of 2 million was the first of its series, and a build used two cores at its start. Neither is confirmed as the cause.
The slow subscriber's 39.8 s did not repeat on 32 cores: it took 25.8 s, at 114 ms. We left the grant unchanged.
