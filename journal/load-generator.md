# The load generator and its measurement

## Problem

One workload has to drive Meridel, Kafka and JGroups, from one process or from a thousand, check every
delivery, and never be the bottleneck: more than 1.5 million 2 KiB messages a second published, and several
million checked. All numbers here are smoke tests on a 32-core machine that other work kept at a load average
of 30 to 190. They show that something works, and are not results.

## Decisions

**One agent for each server, with a mergeable record.** An agent is a server's publishers and its subscriber.
`meridel bench` runs all agents in one process, `meridel hosts record` those of one host, and a JGroups member
its own. All three end in the same analysis. The alternative for JGroups, a TCP gateway in front of each member,
would have matched the other systems' client hops but measured our gateway; it was not built. A record of
3 servers and 27 s was 30 to 38 KB.

**Payloads describe themselves.** The scheduled time, the predecessors and a CRC32C travel in the payload, so a
subscriber shares nothing with the publishers. A binary header of 13 to 30 bytes was written first, and dropped
for the checker's ASCII stamp, which also fits in a JSON string. It costs a minimum payload of about 30 bytes.

**No generation on the send path.** Random bodies are an 8 KiB block XORed with a fresh 64-bit mask, which leaves
zstd nothing to match (ratio 1.00). JSON bodies are cut from a 32 MiB corpus through one shared cursor. With an
offset for each publisher, two publishers could be near each other in the corpus and put repeats into one batch.
Through an in-memory driver, 12 publishers delivered 1.85 million 2 KiB messages a second to each of 3 checking
subscribers, 5.6 million checks a second, at a load average of 32.

**The first JSON flattered compression.** Events with two UUIDs gave a zstd ratio of 4.38. With four it is 3.66.

**Missing messages enter the percentile.** Publishers record what was scheduled in each second, sent or not, and
the rank of p99 is taken in that count. Rate is divided by the time to the last delivery, because a 10 s trial can
run about 10% above capacity before its queue reaches 1 s.

**Only the plan makes a message held.** Letting a subscriber infer a split from high latency would have excused
every stall.

**A restarted recorder is a new producer.** Resending under the old name would put two different payloads behind one
message id, as a release names whichever hold arrived last. Checked with six real servers by killing one server and
one of two recorders with SIGKILL: all six subscribers ended with the same 94,135 messages.

## One generator in place of five

`meridel bench`, the dispatch load of the process tests, their bulk load, and the benchmarks of clients and of subscribers had four
open loops, four outcome handlers and five ways to fill a payload between them. The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Express every load as a `LoadPlan` | A plan has a fixed length and fixed clients, since separate processes must agree on it. A test adds apps, publishes single messages and runs until a condition holds. Each of those would be a mode of the plan. |
| Share the parts below the plan | Chosen. There is one `OpenLoop`, one `LoadClient` with its `ClientPublisher`, and one payload format. A user keeps its subjects, its clients and its report. |

The benchmark of clients shares only the loop. It measures payloads of 16 bytes, and the shared header needs about 30. The bulk load
gained a checksum, where it had compared no content. Rates, sizes and limits are as before.

`bin/benchmark --system generator --servers 3 --size 2KiB` gives the generator's own limit, here from overloads of 2 s. Alternating on 8
exclusive cores of a busy machine, six of each gave 1.28 to 1.64 million msg/s before (mean 1.49) and 1.04 to 1.82 million after (mean 1.30).
With both at once on shared cores, the new one was ahead in 10 of 12. So a loss of about a tenth is neither shown nor excluded. At
50,000 msg/s the slip's p99 was 0.34 to 1.03 ms before, and 0.30 to 0.34 ms after.

## Wrong guesses

- One 2 s overload seemed enough to estimate capacity. It mostly measured the JIT compiler: Kafka delivered
  101,000 msg/s in it. The search now overloads twice, and the latency trial warms up five times as long. Meridel still
  starts cold in every trial unless `--log-budget` keeps its processes, which biases the comparison against it.
- The merge benchmark first took the stored size of a message from `log.usedBytes`. A backlog of 207 MB changed that by
  0, because it counts preallocated segments. It now bisects each file for the end of its written part.
- Kafka delivered 45,314 of 50,000 msg/s in a 5 s trial although its p99 was 28 ms: the last delivery came half a
  second late, which matches the default `replica.fetch.wait.max.ms`. The benchmark sets it to 50.
  Side by side at a load average of 100, the default delivered 44,905 msg/s (p50 153 ms) and 50 delivered 47,840
  (p50 186 ms). That noise hides any effect on latency; compare them again on an idle machine.
