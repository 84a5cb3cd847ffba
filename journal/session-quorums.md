# Session quorums

**Problem.** A takeover was inferred from the taker's views, and the owner's right to go on from its own views and pauses. The two
inferences need not agree, and mqtt-6, mqtt-7, mqtt-11 and environment-2 are four ways in which they did not. This replaces
"Ownership" in [mqtt-sessions.md](mqtt-sessions.md).

**Decision.** A quorum is the owner and one witness, or all witnesses. [The architecture](../docs/architecture.md#client-sessions-session)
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

- A server with no site peer waits for a wide-area round trip in each of these.
- A takeover needs every witness, where it needed over half of the site. A dead server's witnesses no longer change, so its remaining
  sessions wait while any of them is down too.
- A witness or owner that loses its disk forgets its answers. It answers again only after it has caught up, which is not exact if
  it catches up on one side of a split.
- Records have new tags, and those of 0.2.0 are still read. Two sessions that 0.2.0 had stored, one in the middle of a QoS 2 exchange,
  were taken over whole on real processes after an upgrade.

## Tests

`RandomSessionTest` moves sessions under the simulator's random faults, and requires that all confirmed writes form one history. It
finds a fork when any second server may confirm.
