# Check of backlog by answers, the appended manifest and the direct failover

An independent test of f9fc9cda (runs 1 to 5) and 2cd28609 (the others) on real processes, with fsync. Up to three clusters shared 5 overloaded cores, so it judges safety and
convergence, not latency. No message was lost, repeated, reordered or corrupted, no refused one was delivered, and no server crashed or hung.

## Method

Each run is a `meridel dev` cluster with capped links, 20 ms between sites, heaps of 350 MiB, and budgets of 64 MiB unless stated. Each site has two Java publishers of
random payloads, a few of them up to 900 KB, and a subscriber to everything with all of its addresses. Each server has one with only its own address.

A payload declares two sets of causes: what its publisher has received through a filter, and what a subscriber at the publisher's current server has received. The second set
tests the order across a failover, and is omitted in the run with a wipe.

A round splits the sites or stops one server, heals, and injects random faults. The checker, which is not part of the project, compares content, publisher order and causes. It requires every stored message once and no refused one,
and each server's delivered and stable counts must equal the stored count. All servers are then killed, verified with `log verify`, restarted, and read from their earliest message.
In a separate run, the checker found a planted omission, a duplicate, and violations of both sets of causes.

A *triple kill* kills one server three times, each time during or just after its restart.

| Run | Sites × servers, file system | Conditions | Faults | Stored |
|---|---|---|---|---|
| 1 | 3 × 2, disk | 96 MiB; publishers fail over to other sites | 1 triple kill, 1 kill of a site, 1 pause | 624,534 |
| 2 | 3 × 2, tmpfs | One server is absent until `budget_full`, twice | 3 kills, 2 kills of a site, 4 pauses | 309,951 |
| 3 | 3 × 2, disk | Written by 0.3.0 in a split, killed, merged by the new build | After the merge: 1 triple kill, 1 kill of a site, 1 pause | 324,673 |
| 4 | 3 × 2, disk | One link has a tenth of the others' rate; resets every 8 MiB | 1 kill, 2 triple kills, 2 kills of a site, 1 of all | 301,283 |
| 5 | 3 × 2, tmpfs | 128 MiB; a publisher's second address is in another site | 5 kills, 12 pauses, 15 cuts, 2 of them one-way | 282,932 |
| 6 | 3 × 2, tmpfs | One server is absent; site 1 has 512 MiB and most of the load | 1 kill, 3 triple kills, 1 kill of a site | 187,273 |
| 7 | 2 × 3, tmpfs | A slow subscriber in each site; resets every 4 MiB | 2 kills, 3 triple kills, 1 wipe, 1 cut | 394,547 |
| 8 | 2 × 2, disk | As run 3 | In the merge: 1 kill, 1 triple kill, 3 kills of a site | 182,998 |
| 9 | 3 × 2, tmpfs | 200 ms; sites 1 and 3 meet only by relay; resets every 2 MiB | 1 kill, 3 kills of a site, 2 pauses, 5 cuts | 204,093 |
| 10 | 2 × 2, tmpfs | Payloads under 64 B; resets every 1 MiB | 4 triple kills, 1 kill of a site, 1 cut | 422,484 |
| 11 | 2 × 3, tmpfs | As run 6 | 7 kills, 3 triple kills, 1 kill of a site | 133,397 |

## Findings

- All rounds converged, the slowest 57 s after its faults (run 4). `log verify` passed on every data directory.
- The logs turned over, except in runs 5 and 10 and at the servers with 512 MiB. A poll of the data directories in runs 6 to 11 saw 1,517 compacted files and 29 segment merges.
  All merges were in run 6, so they have the least coverage.
- One subscription ended with `CURSOR_TRIMMED`. Its only address was the wiped server of run 7, which had adopted a baseline. No subscription with several addresses ended,
  unlike in the [previous check](check-of-range-fetch-and-bulk-path.md). That check had more wipes, so this is weak evidence.

## Not tested

- Power loss. A killed process keeps its page cache, so these runs say nothing about the order of the manifest's syncs.
- A kill inside a manifest commit or a segment merge, other than by chance. A restart took up to 40 s on these cores, so the runs have few kills, and some hit a server that was still starting.
- That a detour was used in run 4, and which failovers the previous server answered itself.
- More than 6 servers, high rates, TLS, MQTT, outboxes, durable subscriptions and restored backups.
