# Failover in a hot site

## Problem

No message of a healthy server may take over 1 s when a role's holder fails at 70% of the highest rate. The setup was 28
machines of 5 cores as 7 sites, of which the first sends half. It sustained 105,000 msg/s of JSON, and at 130,000 one slow
machine fell behind. Each of the hot site's four servers was paused, had its disk frozen, and was killed, at 80,000 msg/s.

## Runs

Cells are the longest delay in ms between healthy servers, for the four servers in turn. Each row is one run.

| Code | SIGSTOP | Frozen disk | SIGKILL | With no fault |
|---|---|---|---|---|
| One stream for each server | 864, 913, 1,449, 2,211 | 946, 509, 581, 765 | 1,441, 770, 1,302, 2,097 | 5,963 |
| Stripes; alternates spread by site | 688, 786, 1,019, 1,794 | 1,376, 380, 606, 460 | 827, 565, 880, 1,187 | 5,603 |
| Also the next three changes; 80 ms between all sites, in place of 20 to 80 | 1,302, 884, 1,019, 1,343 | 1,277, 483, 497, 692 | 1,073, 974, 1,003, 1,630 | 778 |

These runs count a client as healthy by its first server, also after it has moved to the one that fails. That overstates the
later cases of each row.

## Causes

**Clients pile up.** A client stays at the server to which it failed over, so after three faults one server had the whole
site's traffic: one stream of 22 MB/s. A stream has one connection on each link, which carries about 25 MB/s at 80 ms, so
the next fault's queue drained slowly.

| Option | Verdict |
|---|---|
| Clients return to their first server | Not built. That server may be behind or cut off, and each move costs resends and a partial view. |
| One stream over several connections | Not built. It needs a reorder buffer, and leaves the stream with one relay tree. It alone would help a single producer. |
| A busy server spreads its producers over up to four streams | Chosen. Each has its own tree, gateways and connections. |

The first build created the extra writers on demand, inside a loop over them, and a server stopped on the exception. The
simulator's random runs are too slow to stripe, so only the machines showed it.

**The client's timeout stayed doubled for 10 s**, so a second failure in that time took 800 ms to notice. It now halves
after five times its own length.

**A slow path inside a site.** In both runs, two servers of a site without any fault were up to 5 s late for 15 s, while
their two peers were on time. Batches kept arriving, so no stall timeout fired. A server now asks its site when known
batches are 250 ms overdue, and takes the stream from one that has them for 5 s. In the simulator this takes p99 from
over 1 s to under it. It cannot help when all news of the stream comes over the same path. Why the path was slow is unknown.

**Ready too early.** A restarted server counted its recovery towards the 1.5 s in which it looks for its site, and
declared itself ready with no link. It now counts only the time in which it runs.

## Open

A fourth series restarted the clients after every two faults, so that none was at a failing server by an earlier failover. It
had 3 sites, which sustained 200,000 msg/s, and ran at 140,000. `docs/multi-host.md` has its table: five of twelve cases
missed, by up to 8 s. No profile was taken. Two causes are likely:

- Backlog inside a site is paced only by the receiver's disk, so a restarted server takes its peers' processors and network.
  In both runs with SIGKILL, delays rose about 16 s after the kill.
- Losing one of four servers at 70% leaves the others at 93%, and its clients all move to one of them.
