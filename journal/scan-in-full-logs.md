# The scan of filtered durable subscriptions in a full log

**Problem.** Three sides of a split had filled logs of 64 MiB, and each had three filtered durable subscriptions whose apps kept reading. 45 s after the heal the servers had delivered 14,000 of 36,902 messages, and all
refused sends. `pinnedBy` named only the other sites' servers.

**Cause.** The scan trailed the head by an eighth of the budget, and moved only when the log grew. That trailing part is pinned, and is as large as the reserve. So the backlog filled the reserve, the log stopped growing, and the scan
stopped with it. No subscription was named, since the scan had reached its due index.

| Option | Verdict |
|---|---|
| A shorter distance | It must stay below whatever is left of the reserve, which custody and held backlog also take. |
| A timer that moves the scan to the head | Every idle period would spill what subscribers are about to acknowledge. |
| **A full log has no trailing distance** | Chosen. The distance is only an optimization, so it yields when its space is needed. |

The first version moved the scan only once the log was full. The trailing part could then start a refusal, which lasts until 4 segments are free. It now moves when that part exceeds the space below the limit.
The second version also spilled from then on. For an offline app that stored the trailing part twice, in custody and in the files, and 42 of 422 sends were refused that had fitted before. So that part is spilled only in a full log.

While MQTT sessions have pins, the scan still stays 1 s behind, for the records of added filters. A merge through a full log then passes at most the reserve each second.

A log that spill files fill has its scan at the head too, and named nobody. A full log now names the copies with the largest spilled backlog, and asks the other servers for their cursors.

The test of that found a log 25 KB above its budget of 2 MiB. A spill file was counted only after its write, and took space that free segment files still had. It now reserves its size, and deletes those files first, as a compaction does.

**Result.** Three such runs converged 17, 22 and 30 s after the heal, with 38,000 to 51,000 messages. One without the subscriptions took 18 s. Six servers and their load shared 2 busy cores, and the last run had the final rule.

**Tests.** `DurableFullMergeScenarioTest`.
