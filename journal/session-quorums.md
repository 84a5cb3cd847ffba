# Session quorums

**Problem.** A takeover was inferred from the taker's views, and the owner's right to go on from its own views and pauses. The two
inferences need not agree, and mqtt-6, mqtt-7, mqtt-11 and environment-2 are four ways in which they did not. This replaces
"Ownership" in [mqtt-sessions.md](mqtt-sessions.md).

**Decision.** A quorum is the owner and one witness, or all witnesses. [The list of rules](rules-and-constants.md#client-sessions-session)
has the steps. Two quorums share a server, whose journal orders a write and a claim, so one of the two sees the other.

These options were judged by reasoning:

| Option | Why not |
|---|---|
| A majority for takeovers only | Two disks need not intersect it. |
| A majority for writes too | An isolated pair stops. |
| Fixed witnesses | One server that is down blocks every takeover in its site. |
| Witnesses in each session's state | Each failure rewrites all sessions of the site. |
| A record by which the owner hands over | It must be fenced like any write, and a refused claim moved the session. The claimant now waits for the owner's last write instead. |
| Journal a removal of witnesses locally | Two control records need no new journal record. The first fixes the second, so a restart cannot reverse a change that others have seen. |
| Refuse persistent sessions where no witness is in reach | A server that is left with another site would stop serving new sessions. It confirms those alone, and nobody can take them over until it has witnesses again. |

A claimant's first write names the earlier quorums as well as its own. Otherwise a third server could ask only the claimant's quorum,
and miss a higher claim that had overtaken it at the old one.

## Cost

Medians in ms of one client on two sites of three, 30 ms apart. Each column is one run on 4 cores of a busy machine.

| | 0.2.0 | Quorums |
|---|---|---|
| CONNECT that resumes in the same site, and in the other | 276, 280 | 85, 140 |
| PUBLISH to PUBACK | 7.3 | 6.4 |
| PUBLISH to PUBCOMP | 18.3 | 18.2 |
| A delivery with Receive Maximum 1, at QoS 1 and QoS 2 | 0.6, 11.7 | 2.4, 13.9 |

That was before a backlog shared one confirmation, and before [mqttfix-4](bugs/mqttfix-4-messages-before-reconnect.md) added a write to a resuming CONNECT.

`bin/benchmark clients --system sessions --apps 200 --rate 2000 --warm-up 10s --duration 15s` on those cores, one run each, had a p50 and
p99 of 19 and 102 ms in 0.2.0, and of 56 and 171 ms with all changes of this version. Server CPU time was 1,224 and 1,271 µs a message. While
other tests saturated the cores, p99 was 0.8 and 4.4 s. The highest rate was not measured.

- A server with no site peer waits for a wide-area round trip in each of these.
- A takeover needs every witness, where it needed over half of the site. A dead server's witnesses no longer change, so its remaining
  sessions wait while any of them is down too.
- A witness or owner that loses its disk forgets its answers. It answers again only after it has caught up, which is not exact if
  it catches up on one side of a split.
- Records have new tags, and those of 0.2.0 are still read. Two sessions that 0.2.0 had stored, one in the middle of a QoS 2 exchange,
  were taken over whole on real processes after an upgrade.

## Tests

`RandomSessionTest` moves sessions under the simulator's random faults, and requires that all confirmed writes form one history. It
finds a fork when any second server may confirm, and in 5 of 30 seeds on 0.2.0. Seeds 1 to 300 passed before mqttfix-4, and 1 to 30 after it.

On real processes, mqtt-6, mqtt-7, mqtt-11 and environment-2 each passed five times before mqttfix-4, and once after it. One more run of
environment-2, on one overloaded core, failed since one round's read of the log returned nothing within its 1.5 s; we did not trace it.

Ten sessions that move under random faults had no duplicate, misorder or lost session. At 15 messages a second each, every run left some
session behind 60 s after the load: with a small Receive Maximum a session takes 50 to 120 messages a second. With one seed that was
3 sessions, and all 10 in 0.2.0. At 4 a second, four of five seeds passed and one left 49 messages; repeated, it had all after 40 s.
[history-1](bugs/history-1-alternating-qos.md) has the cause and its fix.
