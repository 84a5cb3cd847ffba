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
