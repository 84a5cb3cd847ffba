# Pacing under noise

## Problem

[Range fetch](range-fetch.md) and [quantile pacing](nothing-waits-for-the-slowest.md) converged near the limit with 320 simulated servers. On 92 machines at 150,000 msg/s they did not merge a split
of 40 s: the backlog grew from 4 to 8 million in 68 s. Servers waited 86% of the time for a grant, with 1.9 of 6 cores idle.

The simulation had lacked three things. The mean host loses a core to the hypervisor in bursts, so subscriber lag peaks at 0.3 to 1.1 s without any backlog. Logs turn over at about the age of the backlog.
And each ejection opens a stream, so a backlog has 40 to 270 streams, of which about 25 are needed at a time.

## Runs on machines

92 hosts of 6 cores in 14 sites: two of 23 servers, one of 2 and the others of 4. The load is 150,000 msg/s. Each row is one run with several changes, and the hosts' speed differed between runs.

| Version | Changes | Result |
|---|---|---|
| 273393ce | | No convergence. The far side delivered 47,000 msg/s of backlog, against a growth of 101,000. |
| ef4c1cd6 | Medians; holders that trim together; a congestion threshold of 0.75 | After 20 s of flapping, a collapse into small views with up to 270 streams |
| The same, unpaced | | A collapse within 15 s of the heal, which did not end at 5,000 msg/s. So pacing stays. |
| a260a3c3 | Shares only for the next streams; fewer holder queries | 45 s for a limit of 40 s, but admission **halved the load** for 12 to 28 s |
| d9732bda | A rate limit; the transfer follows delivery; a total minimum rate | 54 s for a limit of 24 s **at the full load**, with a live p99 of 991 ms at the median server |
| The same, after the hot site was alone for 85 s, with kills | | 130,000 to 220,000 msg/s, and **no convergence in 128 s** for a limit of 38 s |

## Simulated runs

`LoadedMerge` with 84 servers in 14 sites, one seed each. Its 130 msg/s stand for the real load, so the limits in bytes never bind, and it showed none of the faults of the shares. It was not run with 320 servers after these changes.

| Scenario | Limit | The last normal host converged | Live p99 of the normal hosts: median, worst |
|---|---|---|---|
| Even split of 12 s, with lower quartiles | 12.9 s | 21 s, at the minimum rate | |
| The same with medians | 12.9 s | 13.5 s | 470, 560 ms |
| The hot site alone for two log budgets | 14.7 s | 16.5 s | 440, 670 ms |
| Pausing hosts, a split of 16 s, and three kills, one in a site of two | 17.2 s | 31.3 s | 840, **3,690 ms** |

## Whom a view follows

A fluid model ran the real `GrantWindow` for 161 hosts with lognormal speeds and pauses, fitted by eye to the first run. Its median host takes 252,000 msg/s, a fifth of which is live. It has no minimum rate. Four seeds each:

| Rule | Thousand msg/s | Lag p99 at the median host |
|---|---|---|
| Lower quartile of each site, lowest site; congestion of 0.5 | 89 to 100 | 0.3 s |
| The same without congestion | 124 to 128 | 0.3 s |
| A window that survives the pauses of others | 142 to 167 | 0.5 s |
| And the lower third of each site, skipping sites up to an eighth of the view | 157 to 185 | 0.6 s |
| **And the median of each site** | 199 to 214 | 0.9 to 1.3 s |

Twice the limit needs 201,000, so only the median suffices. Its price is that hosts below the median fall behind: a quarter have a p99 above 2.4 s in the model. A subscriber to everything cannot be both slower than the merge and live.

A large view always has a subscriber that is recovering, so only views of up to 8 members wait for one. A change of leader paused the view for 1 to 3 s, about once in 6 s. Ending the pause when the new group appears
took the noisy simulation of 84 servers from 30.0 to 28.5 s, which one seed cannot tell from chance.

## What stalled the transfer

Servers now log each stall of over 1 s with its state. The first log counted every batch that a held one named, so most of its 5,000 lines were streams at their limit. It now counts only streams that are about to run out.

| Cause | Evidence | Change |
|---|---|---|
| Each holder was presumed to have a range until it said otherwise, and all had trimmed it | One server stalled its view for 3 to 6 s. The cause was found by reading; later runs logged up to 18 such answers in one stall. | One answer counts for all. Trimmed copies that await deletion are not listed ahead. |
| Each link that healed repeated the query, and the second query went to all sites for good | Up to 400 paths for a stream. In the simulator, answers queued for 800 ms. | Only the healed link is asked, and all sites only for 5 s. With two smaller changes, 84 simulated servers gained on their backlog from 3 s, and not 5 s. |
| A stream could hold and request a quarter of the log divided by all streams | 3.7 MB with 200 streams, which is less than one round of grants | Streams whose next batch follows unreceived ones are distant, and get no share |
| A stream of the other side sat in its relay tree's timeout of 5 s | Logged | It goes to ranges after 1 s |
| Requests were planned over all holders whenever a link's window opened | 20% of a protocol thread | 3.7% in the fourth run |

Timestamps would order the streams more simply than dependencies do, but a wrong clock would then slow a merge.

Pieces of up to 1 MiB, and not 3, spread an owner's burst to its site. Over five seeds of `SlowHostScenarioTest` the merge with slow hosts took 2.50 to 2.64 s against 2.60 to 2.96 s, at a live p99 of 123 to 180 ms against 198 to 288 ms.

Asking a second holder while 1 s of a stream was still held raised the wide-area bytes to 1.2 to 1.75 times the stored size on 32 cores, and to 1.3 on machines. It is now 0.3 s.

## Yielding to live traffic

| Option | Result |
|---|---|
| The congestion caps the window's gain, from half of admission's target | Admission reports two thirds of its target for any delay of 100 to 230 ms, which is usual on these hosts. The window stayed minimal. |
| The same from 0.75, above a learned baseline (ef4c1cd6) | The transfer ran at its own speed, held 1 million messages, and its congestion was learned as the baseline. Admission throttled first. |
| Admission's own controller, at 0.6 of its target (d9732bda) | The load stayed whole. But each peak cut the limit to 1.2 times the current rate, so the ramp took 30 s at a mean congestion of 0.1 to 0.3. On 32 cores the rate fell from 1.85 to 1.5 million msg/s. |
| **A PI controller on the mean congestion** | In a step model with peaks, 100 MB/s after 8 s against 14 s or more |

The minimum rate gave every stream the rate of the fastest, which was up to 2.7 times the growth, and the likely cause of bursts of 350,000 msg/s. It now pauses while the total is ahead, and yields to congestion.

The transfer may lead by 2 s of the rate of delivery, so the same controller limits it. With the hot site's backlog at two custodians, some site of 13 was then stalled for much of the time, at no congestion.
So the lead grows to 5 s, by 15% of the rate, and a holder reads at least four ranges at once. Neither was measured alone.

## Open

[One rate for a view](one-rate-for-a-view.md) has replaced the windows, the rate limit and the rule of the lead. The quantiles remain.

- Live p99 exceeds 1 s at the hosts that are slower than the merge. Their clients must move.
- A view waits for the links of each site, and so for a small site whose only server is starved, or waits up to 30 s for the subscribers of its failed peer.
- A link's window starts at 128 KiB and doubles in each round trip, so a merge on 32 cores delivers almost nothing in its first second, and reaches its rate in the third or fourth.
- All servers of a site query the holders for themselves.
