# Contradictions in the manual of 0.2.0

**Found by** an independent reader of the promises, a model. **Cause.** Pages were written apart, and not updated together. No behaviour changed here, so no test shows them.

| Id | Contradiction | What is true, and where it stands |
|---|---|---|
| D1 | Stable meant logged on one page, and delivered on another. | Both: [P8](../docs/concepts.md#promises) and the glossary. |
| D2 | Deduplication has no time limit, but an old resend was refused although it was delivered. | It gets an unknown outcome ([K15](bugs/K15-expired-resend-refused.md)). |
| D3 | A slow listener slows only itself, but also merges, by two different limits. | It blocks no other callback. Pacing protects its latency, and a separate wait its [history](../docs/retention.md#history). The effect on others is open ([K7](bugs/K7-reading-subscriber-trimmed.md)). |
| D4 | Clocks never affect safety, but choose an MQTT session or value. The retained state is a function of the delivered set, but servers can disagree. | A clock chooses only among concurrent ones. The [two exceptions](../docs/operations.md#lost-messages) are named, and K12 is a known issue. |
| D5 | A subscriber is never trimmed below half of the budget, but a disconnected one is. | The [promise](../docs/retention.md#history) names that limit. |
| D6 | A draining server serves subscribers and overload refuses nothing, but both refuse CONNECT. | A drain keeps native subscribers. Overload refuses no PUBLISH. |
| D7 | `/ready` means caught up, but a lone server is ready. | It means caught up with the servers in reach. |
| D8 | Administration works in a split, but some commands are refused. A durable subscription pins the log until it is deleted, but could be trimmed or limited. | Every command [authenticates and runs](../docs/operations.md) there. One that could destroy an acknowledged message is refused, since P2 comes first. A subscription outlasts a server ([K8](bugs/K8-second-copy.md)), and has a limit only if an administrator sets one. |
| D9 | `bin/test` ran all tests, but fewer on small machines and none at scale. | It runs the same tests everywhere. [Testing](../docs/testing.md) lists the runs that need 20 GB or an idle machine. |
| D10 | 4, 16 or 32 connections to a neighbour | 4 inside a site, and 32 between sites. |
| D11 | The subject limit was a default without a setting. aarch64 was excluded and included. | The limit is fixed. aarch64 has run only under QEMU. |
| D12 | Every server has all the history, but some release batches. | A [backup](../docs/operations.md#backup-and-restore) is complete only if the view is, and `drain` says when it is not. |
