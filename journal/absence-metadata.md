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
Tokens stayed at about 140 characters, and no message was lost or repeated. Its heap grew from 14 to 27 MiB, mostly in batch headers and locations, of a log that had not turned over.
The p99 within a site was 5 to 7 s. The cores were shared, and one site had no second server while it was cut off, so that figure says little.

A second run of 8 minutes explains the heap. Its histogram grew from 14 to 42 MiB, but up to 13 MiB were filler arrays, which are dead space that the serial collector does not compact. Without them it had 14, 21, 26, 27 and 29 MiB, two minutes apart.
The cache of recent batches was full after 4 minutes, at about 8,500 headers. The last 2 MiB were mostly arrays and batch locations. The p99 was again 7 s, with the same site of one server.

**A returning server.** With five real servers on 4 overloaded cores, one was down while 20 budgets of payload passed, 1.3 GB. The servers of its site, which sent 0.5% of that, pinned 11 to 16 MiB of their 64. It was back in the view 33 s after its start,
and its site's live p99 stayed at 90 to 184 ms. Its rate was not compared with a merge on the same cores.

## Checkpoints, the manifest and small segments

`AbsenceScaleTest` reaches two days in 10 to 20 minutes. It runs one real node of a roster of 322 on a real disk and clock, and hands it the batches of 28 streams in place of replication. So it has no network, no MQTT sessions
and no retained messages. 10,000 durable subscriptions have two copies each, and a sequencer is replaced 2,000 times. Segments of 256 KiB and a budget of 2 GiB are a thousandth of the railway's. The node counts as the only server
of its site that is up, so third copies fill their quota within 10 periods. That is the step in the segment count.

One run each, on tmpfs and two cores that other work shared. A cycle is the protocol thread's CPU time. With pauses of the collector and of the machine, the longest took 0.1 to 0.6 s in both versions.

| Periods | Control records | Turnover, segments | Segments | Checkpoint, MB | Heap, MB | Longest cycle, ms | Restart, s | Token entries | Custody and its formula, MB | Pinned, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 172,800 | 1,008 | 3,956 | 12.5 | 294 | 19 | 3.1 | 28 | 1.5, 0.8 | 169 |
| 10 | 1.7 million | 10,078 | 8,766 | 12.6 | 297 | 30 | 5.5 | 28 | 8.4, 8.4 | 185 |
| 50 | 8.6 million | 50,393 | 9,548 | 13.0 | 323 | 36 | 4.4 | 27 | 43.5, 41.7 | 222 |
| 100 | 17.3 million | 100,785 | 10,177 | 13.6 | 308 | 38 | 5.1 | 28 | 88.6, 83.8 | 259 |
| Before (273393ce): 1, 10, 50 | | | 4,526, 6,309, 9,630 | the same | 327, 342, 337 | **191, 308, 322** | 5.8, 3.0, 2.7 | 28 | the same | 157, 166, 204 |

An earlier run of nearly the same code, under more load, had a cycle of 51 ms at 50 periods. Restart times follow the machine's load: 1.4 s in a quiet minute. The rest of the pinned bytes are mostly checkpoints.
The checkpoint grows by 0.55 KB for each new stream ([streams](long-absence.md)).

It ran again on ba15cbe0, with the range fetch and the bulk path, on two less busy cores:

| Periods | Segments | Checkpoint, MB | Heap, MB | Longest cycle, ms | Restart, s | Token entries | Custody and its formula, MB | Pinned, MB |
|---|---|---|---|---|---|---|---|---|
| 1 | 3,961 | 12.5 | 429 | 16 | 1.6 | 28 | 1.5, 0.8 | 158 |
| 10 | 8,788 | 12.6 | 463 | 28 | 3.0 | 28 | 8.4, 8.4 | 184 |
| 50 | 9,466 | 13.0 | 485 | 33 | 3.2 | 27 | 43.6, 41.7 | 224 |
| 100 | 10,126 | 13.6 | 514 | 36 | 3.3 | 28 | 88.6, 83.8 | 259 |

The restart time follows the segment count. The heap column includes dead space that the parallel collector does not compact. In a second run, histograms of the live objects without filler arrays had 267 MB after 1 period and 273 MB after 50.
None was taken at 100. With the collector's pauses, the longest cycle took 0.19 s, and 0.7 s in the run with the histograms.

The old version's segments did not grow faster than the new one's here, up to the 50 periods that it ran. Few segments have custody, and third copies dominate both counts. The gain of merging by itself is in
`ReclaimerTest`: 1,200 segments that each keep a small batch become fewer than 120.

| Change | Why, and what else was considered |
|---|---|
| The state is encoded on the checkpoint's thread | The protocol thread only lists references, which was 9% of its samples with 20,000 copies. |
| Only the newest state and the baseline are in memory | All 12 were, up to 64 MiB, so that the scrub could repair their files. A candidate is optional: it is read when it becomes the baseline, and dropped if it is damaged. A start decodes only its first fields. |
| The manifest takes edits | With a plain log of edits, damage in the last one looks like a torn write. The start would then delete the files that it names, and the older ones are gone. So the header has the committed length, and a commit takes two syncs. |
| Neighbouring compacted segments are merged | Merging pairs of similar size leaves sizes of 1, 3, 1, 3 unmerged for ever. A window in which no input exceeds a third of the sum has no such pattern. Scans that list the segments once, as the hand-over of custody does, would have missed moved batches. They now look up a vanished segment by its ranges. |
| The floor moves by at most 8 segments in a cycle | Its search read the indexes of the whole step several times: cycles of 80 to 135 ms. The model's steps had up to 2,000 segments, and a real log's have 33. |
| A filtered cursor is compared with the floor last | That comparison visits every stream of the history. 64 gap checks in one tick took up to 57 ms. |
| Session reports share 100 a second | Up to 100 servers nothing changes. With 320 a report comes every 4 s, and a session repeats up to 5 s after a crash. |

`ManifestTest` stops a checkpoint, a compaction and a merge at each disk operation, with a kill and with power losses, at each length of the manifest up to its replacement.

**Scenarios that depend on their seed.** The changes shifted the simulator's random draws, and three tests failed. Over 27 seeds they failed as often before (20 times) as after (21). One cause was real: a full log resumed sends only 4 segments below its limit,
and also counted the reserve for the next checkpoint as pinned. That reserve is now part of the margin.

## Open

- The rate of a returning server on idle cores, beside that of a merge.
- The new streams of restarted sequencers stay in the heap and in each checkpoint (K28).
- Each checkpoint has every copy and session of the cluster. With 20,000 copies its thread was busy for about 70% as long as the protocol thread.
- The search for the floor's next step reads indexes on the protocol thread. On a disk whose indexes are not cached, that was not measured.
- A start reads the indexes of all segments in the background, and `CustodyInventory` reads one segment in each tick.
- `CopyCoverage.checkGaps` and `BacklogFlush` still list all local copies each second. That does not grow with an absence.
- `CheckpointGrowthScenarioTest.burstOfSubscriptionsStaysWithinBudget` failed at about one seed in six by an excess over the budget (K19), or because not all subscriptions were attached.
