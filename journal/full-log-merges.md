# Sends and merges while logs are full

**Problem.** An audit of 9 servers with 64 MiB each and a split of 120 s failed P6 in 92 of 270 intervals. Its records showed that accepted
sends had no outcome for up to 95 s, and that the views fell apart after the heal. A simulation with the same roaming producers reproduced
both. The first guess for the slow merge was the audit's durable subscribers, which acknowledge every 2 to 15 s. They do limit a full log
to one reserve for each acknowledgement, but without them the simulated merge still delivered nothing for 20 s.

| Finding | Change | Effect in the simulator |
|---|---|---|
| A log that was half pinned took no held batch, even as its custodian. Side streams got no acknowledgement, and their resends probably used the space that accepted sends needed. | A side stream's custodian takes it as long as it can pin | Each send has an outcome within 0.5 s; before, some had none |
| Batches in the gate got no credit and filled the link's backlog window, which kept their own dependencies out | A credit names the waiting prefix | 48 side streams cross in 0.5 s instead of 1.75 s |
| A parent that was replaced before its first batch went on sending, also with no credit | Its first backlog batch cancels it | One view within 5 s instead of 7.5 s |
| Logs with much held data were not paced, so a fast server's sends waited at the others | Pacing lasts while there is room, and the gate bounds each stream's lead | The lead fell from 429 messages to under 64; pacing alone gives 96 |
| By reading: backlog and parallel compactions took the space of accepted sends | Both stop above it. Backlog enters the reserve 0.3 s after the log is full, and leaves a part of it to live batches. | Not measured alone |
| The search for space took a sixth of the node thread's time | It checks each segment once, and reads fewer large indexes | Not measured |

| Rejected option | Reason |
|---|---|
| Refuse sends while any member of the view is full | One abandoned durable subscription would stop the cluster |
| Refuse until the merge ends | Logs with free room would refuse for minutes |
| Refuse any send that has waited 0.7 s | A failover would cause `budget_full` on an empty log |
| One bound on the lead of all streams together | Two servers that lead in different streams would wait for each other |

## Real servers

Nine servers and the recorder shared 7 cores, which they saturated during each merge. They had 64 MiB each on tmpfs, 1,800 msg/s in all,
prompt acknowledgements and no TLS. Each row is one run and adds to the row above. P10 passed in all.

| Code | Split | Intervals that miss P6 | Worst p99 | Views kept | Merge |
|---|---|---|---|---|---|
| Custody, credit, lead and room for sends | 75 s | 19 of 117, 7 of them before the split | 2.3 s | Yes | 53 s |
| The same, with a profiler and builds beside it | 100 s | 34 of 141 | 5.8 s | No, 3 samples | 59 s |
| Pacing while there is room | 100 s | 30 of 144, 9 of them before the split | 4.8 s before the split, 1.7 s after | Yes | 76 s |
| The cancelled parent; sends resume after 0.5 s of pacing | 100 s | 7 of 144 | 1.3 s | Yes | 65 s |
| Reserve for live batches; a shared grant rate and streams ordered by timestamp | 100 s | 17 of 144 | 3.7 s | No, 4 samples | 62 s |

Whether the last run is a regression or noise is not known. Its delays all came in the merge, after sends had resumed. With no processor
limit, the simulator's slowest message took 0.5 to 0.6 s at 1.5 times this load relative to the budget. At 8 times, an early version took 3.2 s.

## When sends resume

The same code on 22 cores passed every check, with a worst p99 of 608 ms. We took the misses for saturation, and were only partly right:
on nine machines of 2 cores it failed again. The records showed that all was well while the servers refused. They resumed 6 to 8 s after the heal,
and were full again 5 s later. Sends that had been accepted by then waited up to 7 s, and the view split.

A log that has refused now goes on refusing during a merge until half of it is unpinned, in place of a quarter, and it has had room for
2 s, in place of 0.5. Each row is one run on those machines, with TLS, real disks, 1,800 msg/s and a split of 120 s.

| Rule | Intervals that miss P6 | Worst p99 | Views kept | Merge | Sends resume after | Refused as `budget_full` in all |
|---|---|---|---|---|---|---|
| A quarter, 0.5 s | 12 of 249 | 7.2 s | No | 47 s | 6 to 11 s, with further refusals until 18 s | 24,013 |
| Half, 2 s | 0 | 913 ms | Yes | 31 s | 17 to 27 s | 33,728 |

So a part of the gain is refusals in place of delays. A refusal tells the app at once, whereas a delayed send holds up everything that depends
on it. In the simulator the rule shortened four of six merges and [tripled one](fault-test-review.md).

That merge was overloaded. With syncs of 20 ms, its logs of 2 MiB pass about 130 messages a second, and the live traffic is 120. A trace shows
the sends resuming after 4 to 8 s, and the sides then staying 1 to 2 s apart, so the time to one view is mostly chance: 12, 79, 15 and over 120 s
in four seeds. At 80 messages a second, eight seeds took 11 to 21 s. One seed could not compare the two rules there.
