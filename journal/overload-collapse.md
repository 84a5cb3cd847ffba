# A collapse that outlived its cause

## Problem

On [92 noisy machines](range-fetch-on-machines.md) at 150,000 msg/s, a merge or 20 s of flapping links left most servers in views of their own. After an unpaced
merge they held up to 3,700 streams, ran 2 cycles a second, and did not recover at 5,000 msg/s. The samples, profiles and code show this loop:

1. Servers lag, and their clients move or time out. Every follower that was catching up sent its clients to the few servers that were not.
2. A client almost always has a message for which its last server gave no frontier. The next server then asked **all members of its view**, and had to deliver all
   answers of the site within 3 s. It never asked a previous server outside its view, which is where a lagging one is.
3. So it wrote a site barrier, which is a stream, and the messages behind each barrier need a further one. That is also why `previous_site` held messages with no failure.
4. Streams cost each server time, so more servers lagged and led groups. Each new link between leaders carried the full tables of all groups, and every
   receiver relayed them to all leaders whose topology it did not know yet. Cycles then outlasted the links' timeout, which made more leaders.

## Changes

| Change | Effect by itself |
|---|---|
| The next server repeats the client's query to the previous one, and joins the answer into the token. Others are asked only while that cannot answer. | `SlowFailoverScenarioTest`: 20 clients cause queries to 1 server in place of 7, and no side stream in place of one at a lagging server. |
| Clients leave a lagging server only while most of its site peers are healthy, and never move to an ejected one | Not measured apart |
| A leader relays only the version of another group's full table. A receiver asks for the rows, at doubling intervals. | See below |
| In a merge, admission tolerates twice the delay for load that is not excess. Backlog still follows the whole delay. | Not measured apart. Before, it halved the live rate for 12 to 28 s, at a busy lag of 500 to 1,600 ms and a median lag of at most 340. |
| A leader that is an ejected outlier hands over at once, and not only at a lag of 1 s | Not measured apart. On the machines, a leader with a mean wait of 179 ms had taken its two healthy followers out of the view. |
| Only a producer with a duplicate searches for first copies. Before, any duplicate in the cluster made every run search. | Not measured; the search had 9% of the protocol thread in a merge. |

With all but the third (6e1c3744), the next run on 92 machines merged at the unchanged load, with no `previous_site` hold. Its hosts were quieter, and other commits differ too.

The answer of the previous server needs no wait at the check: it is what that server would have told the client. The run then waits for it like for any
predecessor, without a limit while it is late, and in a shared side stream if it is unreachable.
We had planned that a client drains before a voluntary move. The query also covers a timeout, and needs no change to clients, so that was not built.

## Tables between leaders

32 simulated servers with 300 held streams reconnect after each has been alone. A visit costs 1 µs and a kibibyte 1 ms, which stands for thousands of streams. One seed:

| Version | Rows flooded in 6 s | Longest cycle | One view after |
|---|---|---|---|
| Before | 4,042,710 | 2.4 s | over 8 s |
| A new link carries only the own table, and requests back off | 2,624,162 | 1.7 s | 6 s |
| Relays also omit the rows (chosen) | 364,768 | 0.4 s | 3 s |

Each table once for each leader is 298,000 rows. `ManyStreamsScenarioTest` is a smaller case: 87,590 rows against 518,308.
At 3.5 µs a visit, three seeds formed one view after 4, 5 and 5 s, so we left the leaders' aggregation as it is.

## Views with no fault

In a run on the machines, about 60% of the views only added or removed servers whose hosts were starved. Such a server misses the 220 ms in which it must answer
a flush, or pauses for longer than the links' timeout. It is left out, and its return starts the next round.

We tried to keep an outlier out of a view until that is 5 s old (630214da). With 38 simulated servers that pause at random for up to 55% of the time, the
views fell from about 0.9 to about 0.5 a second in two seeds. But three to five more servers stayed outside, although they kept up, and a server outside the view gets its streams as
backlog. That was rejected. A view costs little unless it drops healthy servers, which the earlier handover addresses.

## A handover in an overload

`AdmissionScenarioTest` changed its view at one of 11 seeds. Admission was not the cause: a leader's mean wait reached 30 ms, so it ejected itself and handed over. A new group is in sync only after its leader's lag, here 300 ms.
That exceeds the 190 ms in which a change settles, so a round began without the successor. The old group dissolved during it, and the whole site was outside the view for a second.

A coordinator now starts no round for 1.5 s after a member of its view begins to lead a new group, unless the views have disagreed for that long. That seed keeps its view.
With a successor whose disk stalls for 400 ms (`HandoverScenarioTest`), 5 of 10 seeds changed the view before, and none after. On 160 machines leaders ejected themselves 56 times in 6 minutes.
We rejected a higher threshold for handovers: the next one would have broken the view in the same way.

## Ejections in a merge

In the run at 6e1c3744, 10 to 19 servers were ejected at any time of a long merge. Of 147 ejections, 101 hit a server that was in its view and had a mean wait under 25 ms.
The samples cannot tell whether a lag of 1 s or the storage rate was the reason, so leaders now log it. The rate was compared with the fastest member's, which in a
burst of ranges is several times the others'. It is now compared with the median's. That has a unit test, and has not run on machines.

Range requests stayed with a server for up to 1.5 s after its ejection, since each stream found its own to be late in turn. They now move at the ejection, if another holder is known.
Over eight seeds of `SlowHostScenarioTest`, the merge with slow hosts took 2.56 to 2.78 s in place of 2.64 to 2.94, and none fails in place of three. A tenth seed still fails, at 1.26 times the merge on equal hosts for a limit of 1.25.
Preferring a distant holder to an ejected one of the own site changed nothing.

## Flapping and overload on 320 machines

From the records of [that run](range-fetch-on-machines.md#320-machines). Both phases began with over a million messages of backlog.

| Symptom | What the records show |
|---|---|
| 314 members 10 s after the overload | Membership was not the limit. A server joined within about 2 s of having the backlog. The late ones lacked 1 to 8 million messages, and most waited for their own grant for half of the time or more, on hosts that were often half idle. |
| p99 of 1.4 s in the flapping | Twice, four sites of one view got some messages 1.4 to 1.9 s late, at a mean wait of 1 to 2 ms. Each time a cut had just removed sites. In the second case the merge fell to 6 MB/s at no congestion. |

The likely cause of the second is `GrantHold`, which takes a cut for an election. It also stops the stream of a connected site that is timely, but not yet in the view.
That is not confirmed. The same kind of schedule in the simulator, with 14 sites of 2 servers, 500 msg/s and no earlier backlog, had a p99 of 154 ms at the worst server and one view after 2.1 s.
Runs with slow subscribers and an earlier backlog did not finish.

## Wrong guesses

- The messages of three starved hosts were 20 to 60 s late, and we suspected that admission kept their clients there. Those servers admitted almost nothing
  within seconds of their ejection, so the clients had left. The apps share the starved host; the cause was not traced further.

## Open

- Flapping at the peak does not keep p99 under 1 s, and an overload does not end in one view within 5 s. See [the run without earlier backlog](flapping-and-overload.md).
- Starved hosts still cause a view every few seconds.
- A leader recomputes all rows when a member or group changes its state, which takes time in proportion to streams times groups.
- A previous server that cannot answer still costs a round, and after 3 s a barrier at each server that takes its clients.
