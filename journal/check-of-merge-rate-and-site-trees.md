# Check of the merge rate and the site trees

An independent test of one rate for a view, the [site trees](site-trees.md) and the larger bulk path, on 5 overloaded cores. It judges safety and progress, not latency.
On real processes nothing was lost, repeated or reordered, and every merge ended. **In the simulator, 4 of 60 seeds with full logs stalled.**

## Processes

Each run is a `meridel dev` cluster with 20 ms between sites and capped links. Each site has a publisher, which writes the last messages that it has received into its payloads.
Three more publish through a proxy that delays replies, and every 2.5 s one of them is moved to a random server, so that it resends across the split. Each server has a subscriber to everything.

A round isolates the first site or all sites, publishes until the first refuses with `budget_full`, and heals. Its backlog then exceeds each log. Faults follow in a random order, the first ones during the merge.
The checker compares content, publisher order and the declared causes. It requires every stored message once and no refused one. It was not tried on planted violations.

| Run | Build; servers of each site; budget | Faults after the heals | Stored; of those held |
|---|---|---|---|
| 1 | 9f828459; 4, 2, 2, 2; 96 MiB on tmpfs | 3 kills, 1 kill of a site, 2 pauses, 1 split | About 131,000. It was stopped after one merge, before the final comparison. |
| 2 | 9f828459; 4, 2, 2, 2, 2; 64 MiB on tmpfs | 3 kills, 3 kills of a site, 5 pauses, 2 splits | 170,571; 8,145 |
| 3 | 4c198f17; 3, 3, 2, 2; 64 MiB on disk | 6 kills, 2 kills of a site, 3 pauses, 1 split, resets every 8 MiB | 408,972; 6,651 |

In runs 2 and 3, each server delivered exactly the stored count, and no subscription ended. `log verify` passed on the 12 directories of run 2.
Run 2 kept a random receiving site killed in one merge, and paused in the other. The other sites had the backlog 39 and 30 s later. Whether that site was a parent was not recorded.

Not tested: power loss, wipes, TLS, over 5 sites, and kills that are aimed at a checkpoint.

## Simulator

At 9f828459, seeds 7310001 to 7310200 pass, and so do 7330001 to 7330080 with `--disk-faults`. Of 7320001 to 7320060 with `--full-logs`, four do not converge in 30 s.

| Seed | Finding |
|---|---|
| 7320022 | A durable subscription pins two full logs. It passes at 0310e1d2, and fails from its successor 10e228d8 to 9c868e9b. An attachment now always waits for an exchange of cursors, and the simulated app replaces it every 100 ms. It passes if the app waits for a pending attachment. |
| 7320011 | It passes with that app too. |
| 7320041 | **The merge rate stays near its minimum.** Two servers, each alone in a view, wait for a rate of 7 and 17 KB/s at a congestion of 295%, and pin the full logs of the other four. We first blamed their delivery lag, which was 0. The congestion was a sequencing delay of 16 s, of sends that waited for those full logs. It passes at 0310e1d2, and fails at 9c868e9b. |
| 7320010 | Not examined |

**Fixes.** A server whose site peers are all full reports no congestion to the merge. The simulated app waits for its pending attachment; the tester proposed that change of the workload, and another model checked it.
With both, all 60 seeds pass. Full logs at only some peers, or at another site, can still slow a merge in this way.

## Changed tests

Each Java test method of 68185318 was compared with that of 9f828459. The three scenario classes that were split keep all their cases unchanged.

| Test | Change | Verdict |
|---|---|---|
| `MergeRateTest` | [Three limits were lowered](one-rate-for-a-view.md#tests-that-became-weaker) | **Less strict.** One has since been restored. |
| `RollingUpgradeTest`, which is new | Since 41f7dcea only the timed run drains servers and requires that no send is refused | **Less strict.** Since restored: every run does both. |
| `StreamGrantTest` | Deleted with its class | Ported as `BacklogDemandTest` |
| `RouteDelayProbeTest` | Deleted with its class | `PathDelaysTest` covers the replacement |
| `DurableStartScenarioTest`, `CycleModeratorTest` | They expect `CONFLICT` for the older client, and longer intervals | Intended behaviour, as exact as before |
| `MarkTableTest`, `DelayBoundScenarioTest` | Each checkpoint is compared, and an expected failure now passes | Stricter |
| `NativeProtocolTest`, at 69ae3bd6 | It opens the socket over the limit after the others are accepted | As strict. It keeps both assertions, and checks the count again afterwards. |
