# The overlay and two-level membership

## Problem

Failure detection, routing around partial cuts, stability and flush rounds all need a control
network. It must stay small at 1,000 servers, and survive any pattern of cuts, inside a site too.

## Options

| Option | Why not, or why |
|---|---|
| All neighbours exchange frontiers | Simplest, and every server knows who is ahead. At 320 servers it is 320 x 22 x 14 = 98,560 entries a round: the all-to-all table again. |
| One spanning tree with distance-vector routing | Handles every cut with one mechanism. Each parent change makes a subtree's membership flicker, and the root's failure needs a cluster-wide timeout. Relayed stability reports would cross every edge. |
| Only leaders have wide-area links | Fewest sockets. A gateway that loses its link would need 3 to 4 round trips to open another, which alone is over 250 ms at 80 ms. |
| Cells with leaders, over a grid of links | Chosen. |

The figures are computed, not measured.

## Decision

Each server pings its whole site and the server of equal rank in each other site. Pings carry no
frontiers. Frontiers go from members to their leader, between leaders, and back. Who is ahead in a
stream is asked on demand (`Locate`), or follows from the dependencies of a batch that just came.

Leaders are an independent set of the site's link graph, extended by servers that bridge two cells
which cannot reach each other. A lagging server is simply the leader of a cell of one, so there is
no separate state for "not a member". Each leadership has a new random cell id, which avoids
version numbers that must survive restarts and clock jumps.

Striping a hot site's traffic is done by opening several streams, each with its own relay tree and
gateways, and not by striping chunks of one stream. Every stream then stays a gap-free prefix with
one parent, and there is no reassembly buffer.

The record of a view travels in the first batch that each stream sends in it. A separate control
message would have needed two disks and budget of its own, and could have been separated from what
was sent in the view.

## Control traffic, simulated

The first version pinged every link every 100 ms (240 ms in sites of over 32). Pings were two thirds
of the control bytes, and saturated a 32-core machine that ran 322 servers.

| Change, each on top of the previous | 320 servers: mean, highest bytes/s | 1,000 servers |
|---|---|---|
| First version | 27,805, 89,529 | 21,975, 117,007 |
| Idle links ping at 3 ms a server, up to 1 s; links of leaders and streams at 100 ms | 18,421, 86,826 | 19,818, 134,198 |
| Members report once a stability round unless batches are held; large sites get the stable frontier and the leader's pings less often | 18,413, 82,989 | 20,629, 102,704 |

The second row made the busiest server worse at 1,000: a leader's 70 links went from 240 to 100 ms.
The mean gained less than expected, because with 14 active streams most links of a site carry one.
What remains at a leader is briefings (26 KB/s), and minimums (24 KB/s) that repeat the list of the
cell's servers in every round. A minimum of a whole site now names only the site.

## Faults that the simulator found

- A parent offers batches before it syncs them. After a power loss, children searched for those
  forever and reported a backlog (4 of the first 5,000 seeds). Such a need is now forgotten when the
  whole roster is in the view and nobody claims it.
- A sequencer that lost its unsynced tail looked for it only in its own site, and the others' compact
  frontiers no longer named the stream (3 of the next 15,000 seeds). Reported frontiers are now
  expanded before they are compared, and a long search asks other sites.

Rerouting under flapping has [its own entry](rerouting.md).

## A server in two transitional sets

One of 100,000 seeds with operations broke the agreement on transitional views. A server reported for a round, abandoned it, installed
another view, and then reported for the first round again through a second leader. The decision listed it under both previous views.
Remembering past rounds at the member would not survive a restart. So the merge of reports now keeps each server's last one. If that is
the older report, the server does not find itself in its set and abandons, as any member may.
