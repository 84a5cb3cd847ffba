# Feature levels

**Problem.** An upgrade stopped every server. The hello had one version, records were positional, and each replicated feature was listed by hand in the snapshot, the
recovery and the dispatch. A site that is cut off for hours cannot be stopped together with the others.

## Skippable fields

| Option | Result |
|---|---|
| Protocol Buffers or SBE | Rejected without a measurement. The stored records of three releases and `BatchHeader` must keep their bytes, so the derived codec would stay beside it, and about 230 types would need a schema and a mapping. |
| A length before every record | It changes all stored bytes, for nested records that have never needed to grow. |
| **A frame's own length delimits it** | Chosen. A reader ignores an unknown tag and the bytes after its last field, and gives an absent `@Appended` field its zero. No byte is added. It replaced the zero that was appended to checkpoints of 0.1.0. |

A nested record cannot grow, and needs a new tag. New control records go into `ServiceRecord`, which has a length and a level. So an older server can store and relay a batch that it cannot apply.

## Finalization

| Question | Options | Choice |
|---|---|---|
| What proves that nobody can roll back? | The announcements; an answer after the question | Answers. A server that was rolled back while it was cut off has a stale announcement (`staleAnnouncementOfRolledBackServerDoesNotCommit`). Announcements only keep `finalize` from starting too early. |
| Where is the ban stored? | The journal; the manifest; the name of an empty file | The file. An older build must find it before it decodes anything, and a full log must be able to write it. |
| Who commits? | The command's server; leaders; every server that has all answers | Every one. That is one small record for each server, once, with no election and no timeout. The command can be interrupted. |
| Is a commit record needed, if servers tell each other the level? | Only the notice; both | Both. A notice can be overtaken by a batch on another lane. The record puts all new data causally after it. The notice stops an old build before it downloads a baseline that it cannot parse. |
| The notice's carrier | The hello; each ping; a frame on connection | A frame. The simulator has no hello, and a field in pings would cost every ping a byte. |

## A new cluster

| Option | Result |
|---|---|
| Every empty disk starts at its build's level | Replacing a disk during an upgrade would forbid its rollback, and replacing all would finalize. |
| The founders run a finalization | Three rounds of records after the servers are ready, in which a new user's first consumer group is refused. With `--bootstrap` it waits for absent servers. |
| **The founders start at their level, and an empty log takes the level from a notice** | Chosen. The level is there when a server is ready. |

The price: founders of two releases, or `--bootstrap` at a wiped and isolated server during an upgrade, raise the level without answers. Older servers then stop with the reason, and lose nothing. The simulator found
the first case, in a seed that upgraded a server before the cluster was founded.

## Simulation

`bin/simulate --upgrade`: 550 seeds ran on two versions. They found no old build that ran after its confirmation. Two failures were of the checks: founders of two releases, and an empty log that lost its first record. Seed 46 of the
first version did not converge, long after the finalization: of two servers, one was restored from a backup with a damaged batch, and its backlog waited for a subscriber without end.

## Not built

- `getRetentionIndex` in `ReplicatedStateMachine`. A service whose state is its control records pins no history, and the three parts that do pin it are no such services.
- One `RequestTracker`. `CoverageSurvey`, `HolderQueries`, `CursorExchange`, `ReplicationSurvey` and `FrontierQueries` share an id and a map, about six lines each. What counts as an answer, when it
  expires and whom to ask next differs in all five, and is most of their code.

## Speed

The live benchmark ran alternately before the split into modules (68185318) and at ef88eaf4, on 32 cores of a contended host, with two trials of 6 s.
It sustained at least 283,000, then 396,000 and at least 365,000 msg/s before, and 635,000, 469,000 and at least 399,000 after. That shows no loss, and is too noisy to show a gain.

## Open

- A build whose `initialLevel` is above 1 must refuse a directory of a lower level. No such build exists yet.
- The old build of `RollingUpgradeTest` in `bin/test` has the same classes as the new one, so it would not notice new bytes at level 1. `GoldenBytesTest` notices a changed type, but not one of level 2 that is written too early.
- The p99 of 1 s held in three runs of `bin/fault-runs upgrade` on 22 idle cores. It failed in one run on three saturated cores, with 1.95 s in the worst interval.
