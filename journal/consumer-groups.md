# Consumer groups

**Problem.** Two instances of a dispatch service attached to one durable subscription at two servers of one site. Both got every message, with no error, and they granted 49 of 50 tracks twice.
Failover had to be written by hand. The targets were: one owner for each key in a view, a handover within 1 s of a kill and 5 s of a stop, five times the rate with eight members, and at most twice the server's cost of one subscriber with 256 partitions.

## The first design, and why it was not built

It made each partition a durable subscription with a filter on the key's hash. Members found each other by `joinGroup` and used rendezvous hashing, and each attachment was a control record with an epoch.
Reading the code showed four problems. None was measured.

| Part | Problem | Built instead |
|---|---|---|
| A durable subscription for each partition | 256 copies at each server, each with its published cursor, of which the cluster sends 100 a second. Creation and deletion are not atomic across a split. A batch of 60 messages becomes about 53 frames. | One subscription, whose cursor is the meet of the partitions' cursors. Those are extra state, and their loss only repeats messages. |
| Attachments and joins as control records | A record needs two disks with space. A lone server could assign nothing. **Nor could a server whose log the group has filled**, and only a member's acknowledgements free it. | Queries between the servers with a copy |
| Rendezvous hashing | The busiest of 8 members expects about 4 of 16 partitions, and 12 of 64, which limits the speed-up to 4 and 5.4 (computed). With as many partitions as members, a third of those get none. | A sticky, balanced assignment, which each server computes |
| Assignment in the client | Each client library would repeat it, and a server could not tell a stale member from an owner. | Assignment in the server |

The partitioning is stored as one more term among the copy's filters. So the existing rules fix it at creation, keep two creations with different counts apart, and leave the stored format of other subscriptions alone.

## One owner, with no coordinator

A coordinator, chosen by hashing the name over the view, needs a recovery protocol at each view change. The symmetric protocol has none. A server records a request, asks all reachable copies' servers for their claims,
and assigns only what no answer claims. Of two requests, at least one sees the other. Two servers with new copies would not ask each other, so each first waits until the view has delivered its copy's record, as a creation at the latest message already did.

- Only answers carry claims. A claim in a query would save half a round trip, but would need an order across restarts.
- The balancer must not change its result as the rebalance proceeds, or servers that know different steps would fight. `PartitionBalancerTest` checks that.
- The view alone is too narrow for exclusion: a server that lags for 3 s has a view of its own, and would take every partition. So the claims of any server that answers block, and only the view's members share the partitions.
- Revoking both owners as soon as a link heals was rejected. The joined cursor is then undelivered on both sides, and every partition would stop for the whole merge.
- An owner's position changes only by its own acknowledgements. That one rule finds a second owner, also one that left before the heal.
- A subscription without partitions keeps "the newest client wins". Its attachment number now travels in the exchange of cursors, which each attachment awaits.

## Reading

| Option | Verdict |
|---|---|
| One reader for each member, from the meet of its cursors, that skips by partition | It must repeat the rules for duplicates and spill files. A partition that is an hour behind, or waits for a cursor across a split, stops the member's others. |
| One reader for each partition | Exact, and 256 times the frames |
| **One ordinary subscription for each distinct cursor** | Chosen. It is exact, since an unchanged reader resumes each cursor. Readers that reach the same cursor become one. |

A subscriber to everything costs the server little, since it gets stored batches as they are. Selecting messages means decompressing and copying them. So a reader with at least an eighth of the partitions gets whole batches, and a group has at most eight of those.

## Results

[The figures and their method](earlier-figures.md#consumer-groups-in-a-development-build-of-040) come from 3 shared cores.

| Target | Result |
|---|---|
| A handover within 1 s of a kill, and 5 s of a stop | 0.08 to 0.30 s, and 3.1 to 3.2 s, across 80 ms |
| Five times the rate with eight members | 5.9 to 6.3 times with even keys, joins included. **3.4 to 4.7 times with skewed keys**, where the busiest key's owner has about a fifth of all messages. |
| At most twice the server's cost with 256 partitions | One member: 1.0 to 1.1 times. Eight members: 1.1 to 1.2 times of the server's whole CPU time under live traffic, and **5.1 to 6.2 times in a replay**, where the server does nothing else. |

The replay's miss comes from the members and not from the partitions. Eight members need either eight transmissions of each batch or a decompression and an uncompressed copy, and the baseline is one transmission of stored bytes.
The bound of an eighth was chosen by that count of bytes, and no other was measured.

## What the checks found

- The tests' `DurableApp` left its old attachments open, and took their end for an error of the new one.
- A changed timing showed that `log.pinnedBy` was empty in 2 of 12 seeds, where a server refused sends because its only peer was a few bytes fuller. It now names the spill files' holder from one segment before the limit.
- An independent checker, a model, found that the flag for a contested partition was cleared when it was sent. A member that was stopped at the heal took it along, and its successor never reconciled. The flag now stays until an owner reports with its epoch.
  That member also got `onAssigned` after it resumed, so that callback now needs a valid lease, as a message does.
  Without partitions, `--ack stdin` acknowledged any token of the cluster, and now only what printed cursors cover.
- 8 of the first 101 seeds of `bin/simulate --consumers` failed, each by the workload's own checks. Seven compared the published cursors of copies that only follow, which do not publish again. In one, the final checks began while the group still read its backlog from slow disks.
- Seed 322 showed that a server could assign an expired member's partitions before it told that member. It now tells it first.
- Review, not a test, found that a second member's join made the shared attachment unconfirmed. A name that was created twice could then go back without ending the first member, whose cursors would have skipped the earlier start's messages.

## Open

- Readers become one only when their cursors are equal at a check. Selecting readers under steady traffic rarely are, so a member can keep dozens after many rebalances, or after `resumeAfter`.
- Shares count partitions. An assignment by load would help skewed keys.
- A partition that waits for an app's cursor from across a split pins both sides' logs until the heal. If the merge then exceeds the budget, it needs a larger one.
- No test covers a group's reader that bypasses its cursor in a full log, or a member that joins again after its reader was trimmed.
- A client that moves to another server loses its partitions, where it could hand them over first.
- Each report goes to every server with a copy, so the traffic grows with the square of a group's servers.
- The remaining client of a subscription without partitions is not told that another had it.
