# Leadership that lag cannot multiply

## Problem

One predicate decided both whose leader a server had and who was in its view. A lagging follower therefore led a group of its own, and yielded only
once it had caught up, which the traffic between the many leaders prevented. Three more loops fed that one: CPU time counted as disk delay, so the busiest server resigned;
pings waited behind data; and each server ejected itself, with no bound.

`SlowCpuScenarioTest` reproduces it: 140 simulated servers, about 40% busy at 3,500 msg/s, are 24 times slower for 8 s. A second is normal if it has one view, one leader for each
site, no refusal, and no message that a server lacks 1 s after its send.

## Decision

- A server follows the best leader that it reaches. Lag decides only whether the leader lists it for the view.
- A cycle runs all control tasks, and then data for a bounded time. Any frame keeps a link alive. The disk's thread times its own commits.
- The leader gives each member one delay, and ejects the outliers, at most a tenth.

Two exceptions keep a lag in the election, and neither adds a lasting leader.

| Case | Rule | Rejected |
|---|---|---|
| The leader itself falls behind, and its whole site would leave the view | It names a successor and yields once that is connected, unless most members are slow too | Comparing members with their median, so that the leader's own log is irrelevant. With two equal halves nobody is near the median. |
| Two parts of a site reconnect with backlog | The second best leader stays until they are in sync, if it shares a view with anybody | Several views and grants under one leader, which puts a view id into every aggregate |

## Runs

Each row is one seed, with 140 servers. Rows marked * used the [first CPU model](simulated-cpu.md).

| Code | Most leaders | Normal after |
|---|---|---|
| Release 0.1.0* | 122, and still so at the end | no delivery after 10 s |
| Release 0.1.0 | at least 63 | over 10 s |
| Control tasks first, alone | at least 29 | over 10 s |
| Also the new election and ejection* | 37 | no delivery after 5 s, when we stopped looking |
| Also relative routing, sequencers chosen without the view, and admission control* | 17 | 9 s |
| The same | 16 | 5 s; delivery after 1 s |

The election alone was not enough, against our expectation. With control first, the searches for missing batches became control traffic and took over half of all frames, and servers outside the
view still sequenced for themselves: 75 sequencers. The three changes of the fifth row were not measured apart.

## What failed on the way

- **Handovers under uniform overload.** The leader's own delay is fresh and its members' reports are old, so it looked like an outlier. It now stays if the median member is slow. A few handovers
  remain at the start and the end of an overload.
- **Bridges.** A follower saw a new group before its slow leader reported it, and led: 28 leaders among 320 servers. The bridge's timer now runs only while both are prompt, and only for one group. It had run on
  across several groups that had just dissolved, which cost one run 4 s.
- **A resumed server led at once**, because all its links had just failed. One that was paused or is ejected now waits two more steps.
- **Delivery lag cannot find a member that stores backlog slowly**, since it paces its view and all lag alike. The time by which it trails does not tell 10% slower from ten times slower either. So the comparison of storage rates stays, as
  one input of the ejection.
- **We deleted the separate list of relays** as redundant. A server with seconds of jitter then fetched its own wide-area copies.

The hold-down of a flapping link, the router's suspicion of a sequencer and the choice of a backlog source by its read time remain as separate rules. They concern one link or one request, and eject nobody.
