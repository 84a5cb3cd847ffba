# Metadata during a long absence

**Problem.** While one server is absent nothing becomes stable, and among 320 one always is. Whatever waits for stability then grows with the traffic, at every server. [Streams](long-absence.md) have their own entry.

## Reaching it in minutes

`AbsenceLoad` runs three sites in the simulator with one server down, small messages and segments of 16 KiB. It has durable subscriptions, offline sessions, retained holds and releases, restarts and flapping.
It samples an observer, which has no client and no fault, and attributes the heap to fields.

```
mvn verify -pl meridel-testing -am -Dsurefire.failIfNoSpecifiedTests=false -Dtest='AbsenceMetadataScenarioTest#absent*' \
  -Dmeridel.scale=true -Dmeridel.period-seconds=3
```

The properties `meridel.durables`, `sessions`, `rate`, `payload`, `budget-mib`, `segment-kib`, `restart-seconds` and `flapping` change the load. That run has 200 durable subscriptions and 200 sessions, and took 190 s on 2 busy cores, after the changes below.

| Periods | Messages | Control records | Streams | Token entries | Segments | Manifest, KB | Checkpoint, KB | Heap, MB | Longest cycle, ms |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 210 | 1,159 | 3 | 3 | 42 | 1.8 | 41 | 1.2 | 0.2 |
| 10 | 2,079 | 2,312 | 3 | 3 | 189 | 8 | 45 | 1.6 | 1.3 |
| 50 | 10,420 | 7,319 | 11 | 4 | 875 | 41 | 68 | 3.1 | 34 |
| 100 | 21,000 | 13,655 | 14 | 4 | 1,573 | 72 | 70 | 3.5 | 10 |

The checkpoint grew once, when the log turned over and the sessions got pins. From 50 to 100 periods, 80% of the heap's growth is in tables of segments, about 540 bytes for each.

## What was bounded

Each row has a test in `AbsenceMetadataScenarioTest`, which failed first.

| Row | Before | Now |
|---|---|---|
| Heap of the stable count's ranges, after 20 s and 60 s of cursor records | 3.6 and 10.3 KB | Flat, at most 16 ranges for each stream |
| Control records a second, for 400 active durable subscriptions at 4 servers | 455 | At most 110 |
| Reads of 20 offline sessions in 10 idle seconds | 400 | 0 |

**The stable count.** It kept a range for each run of control records or duplicates, only to subtract them when they became stable. The plan was counters that checkpoints sample, which needs a new snapshot format. It is simpler
to move a further range next to the last one: the count is then too low until the stable prefix has passed the true position, and exact afterwards. The format stays, and a large checkpoint of 0.3.0 shrinks when it is read.
One range for each stream would do, but a frozen stable prefix could then lie inside it, and the count would be too low for the whole absence even at low rates.

**Cursor records.** Each server published up to 100 a second, so the cluster's rate grew with the servers.

| Option | Verdict |
|---|---|
| Publish only after each 32nd of the budget | With terabytes that is hours. An app that restarts where no copy is reachable would repeat all of that, also in a cluster with one subscription. |
| **100 a second for the cluster, shared by the servers' copies, and the old rate after each 32nd of the budget** | Chosen. Up to 50 subscriptions nothing changes. |

With 10,000 active subscriptions, two days are then 17 million records where they were up to 1.7 billion. The cost is that a published cursor is then 100 to 200 s old.

**Sweeps.** Every stored session was decoded each second once the log was a third full, and a pinned one twice. A sweep now runs when the middle of the history has moved by a 16th of it. Between sweeps only changed
sessions are examined, and attached ones that are behind. The first idea was to sweep when the floor nears the swept index. That pins a session when nearly all history follows its cursor, so sends would wait for the scan.
The check of limits listed and sorted all segments. It now does so only if an unfiltered copy exists.

**Flapping.** Five real servers at three sites ran for 4 minutes with a sixth down, links that changed every 1 to 5 s, and six apps with outboxes that moved between sites. A server had 6 streams before, and 13 after both 2 and 4 minutes.
Tokens stayed at about 140 characters, and no message was lost or repeated. Its heap grew from 14 to 27 MiB, mostly in batch headers and locations, of a log that had not turned over. That was not examined further.
The p99 within a site was 5 to 7 s. The cores were shared, and one site had no second server while it was cut off, so that figure says little.

## Open

- **Segments** are the remaining term that grows with traffic: the manifest, `SegmentTable` and the segment summaries. They need merging.
- **Checkpoints** are still encoded on the protocol thread, and hold every copy and session of the cluster. `CheckpointStates` keeps up to 12 of them in the heap, which was the largest field above.
- **Session cursors.** Each server with attached MQTT sessions publishes a report each second, which every server delivers. By reading, that is up to 320 records a second, and needs the same shared rate.
- `CopyCoverage.checkGaps` and `BacklogFlush` still list all local copies each second. That does not grow with an absence.
- The simulator ran about twice as fast as real time here, and its checker keeps every message. 100,000 segments need about an hour, or a load that writes segments without the protocol. No run had 10,000 subscriptions.
