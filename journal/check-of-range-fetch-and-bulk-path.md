# Check of the range fetch and the bulk path

An independent test of b55b93bd on real processes, with fsync, on 6 overloaded cores. It judges safety and convergence, not latency.
No message was lost, repeated, reordered or corrupted, and no server crashed or hung. Subscriptions end with `CURSOR_TRIMMED` in cases that are listed below.

## Method

Each run is a `meridel dev` cluster with 20 ms between sites, capped links and heaps of 400 MiB. Each site has two Java publishers, which also subscribe to
every 97th message and write the last one of each publisher into their payloads. Each server has a subscriber to everything with only its address.
Each site has a full and a filtered one with all of its addresses.

A round isolates all sites, publishes incompressible payloads, heals, and injects random faults for 15 to 35 s. The checker compares content,
publisher order and the declared causes, and requires every stored message once and no refused one. Each server's delivered and stable counts must equal the stored count.

| Run | Sites × servers, budget, file system | Load | Faults after the heal | Stored |
|---|---|---|---|---|
| 1 | 3 × 2, 192 MiB, disk | 100 B to 1 MiB | 4 kills, 4 kills of a site, 1 pause, 1 cut | 467,315 |
| 2 | 2 × 3, 128 MiB, tmpfs | Mostly 100 B | 5 cuts, 1 wipe, resets every 8 MiB | 1,286,395 |
| 3 | 3 × 2, 192 MiB, disk | Written by 0.3.0 in a split, killed, merged by the new build | 1 cut, after the merge | 746,477 |
| 4 | 3 × 2, 128 MiB, tmpfs | A slow or stalled subscriber in each site | 25 pauses | 345,214 |
| 5 | 3 × 2, 128 MiB, disk | Sites 1 and 3 meet only by relay | 10 kills, 5 pauses, 2 wipes | 341,221 |
| 6 | 3 × 2, 64 MiB, tmpfs | A third are 1 MiB | 4 kills, 7 cuts, 2 restores | 1,002 |
| 7 | 2 × 2, 192 MiB, disk | TLS | 3 kills, 4 pauses, 2 cuts, 2 restores, resets every 4 MiB | 647,360 |
| 8 | 3 × 3, 96 MiB, tmpfs | 100 B to 1 MiB | 6 kills, 3 pauses, 2 wipes, resets every 4 MiB | 1,175,258 |
| 9 | Run 4 with the fix below | | 25 pauses | 352,043 |
| 10 | 3 × 2, 512 MiB, disk, with the fix | 100 B to 1 MiB | 4 kills, 1 pause | 578,976 |

Except in runs 2 and 7, a server's backlog exceeded its budget. All rounds converged, the slowest 97 s after its faults (run 8, on links of 50 Mbit/s).
`log verify` passed on all 61 data directories. A subscriber that ended was checked up to its end.

`bin/benchmark merge --railway --generate --messages 3000000 --full-subscribers 1 --rate 200 --publishers 1 --sources-per-site 3`, on tmpfs, merged
3,001,609 messages with 0 violations and none missing.

## Findings

### A slow subscriber and a short pause end the fast subscriptions of a server: partly fixed

1. Start 3 sites of 2 servers with `--log-budget 128MiB`. Subscribe with only site1-1's address and a window of 1 MiB, and again with both addresses of site 1.
2. Isolate the sites, and publish 2 KB messages in each until `budget_full`.
3. Block the first listener for 15 s, then let it read 1 MB/s, and heal. The fast subscriber stays at site1-1, while site1-2 finishes the merge and trims.
4. After 12 s, pause site1-1 for 3 s.

The fast subscriber got `CURSOR_TRIMMED`, although site1-1 still had its history. With servers of 0.3.0 it did not, since the whole site waited. `ExchangeTable` counted
two replies of site1-2 as the answers of both servers. A handshake timeout now restarts the count, three times at most, and these steps then lose nothing. Each case ran once.

In run 4, 8 of 12 fast subscriptions with two addresses ended, and in run 9 one did. Two slow ones ended in both, as the changelog announces. A durable one never did.

### Found here, and since [fixed](fast-subscribers-keep-their-history.md)

- **A fast subscriber can stay at a stalled server until the peer has trimmed its cursor.** It then has one copy of its history, and presumably loses that when the stalled server is killed or moves on first.
  In step 3 it did not move when the logs were full, and it did with 102 of 128 MiB pinned. The likely cause is that a peer accepts a move only while it accepts sends.
- **Subscriptions with several addresses end when all servers of their site restart or are wiped in a merge that turns the log over.** That hit 3 publishers' subscriptions in run 1, which only killed and restarted
  servers, and others in runs 5, 6 and 8. In run 8, site1-3 was wiped just after the heal, and its two peers were killed and restarted within 10 s. Both subscribers with three addresses ended,
  while those with only a restarted server's address got everything. They probably waited at the wiped server for their cursor while the others merged on. This was not compared with 0.3.0.
- **A warning names sessions that do not exist.** With no MQTT client, a wiped server in run 8 logged "the unacknowledged messages of persistent sessions exceed 12582912 bytes; those of client without a session".

## Not tested

A subscriber that is known to use stripes while it moves, MQTT, outboxes, power loss, and faults in the merge of 0.3.0's data. A killed process keeps its page cache, so these runs say nothing about the order of syncs.
