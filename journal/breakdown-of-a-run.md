# One command for where the time goes

## Problem

The [table of 0.3.0 on 320 machines](where-the-time-goes-0.3.0-full-size.md) came from a separate sampler, a script and hand work. It could not say what an idle server waited for.

## Decisions

| Question | Rejected | Choice |
|---|---|---|
| Who samples? | A process of its own needs credentials and another start on each host. | The recorder, which has a connection and the run's clock. A starved recorder samples late, so counters are cumulative and are interpolated. |
| When has a server converged? | Its own `backlogCount` is 0 just after a heal, before it knows the other side's streams. The subscriber's held counts need a finished record, which seven hosts lacked. The scheduled count includes sends that wait in a starved client. | When its `deliveredCount` reaches what all publishers had stored a second earlier. |
| What did it wait for? | The reasons of held messages miss a backlog that has not arrived. | The server gives each millisecond with a known backlog to one reason. Waiting for a core comes from Linux's `schedstat`. |
| Which backlog sets the limit? | The highest is that of a server that lagged before the fault. | The 90th percentile. |

## Checks

`bin/railway-rehearsal` ran 6 hosts with a split and a kill during its merge, and 4 hosts with a split, in network namespaces on 5 cores. In the first, the two merges ended after 23.4 and 16.4 s by the samples,
and after 23 and 16 s by the subscribers' held messages. Synthetic files of 320 hosts and 400 s took 16 s and 2.4 GB. A host writes 1.3 KB of samples a second.

## Open

- It has not run on separate machines. In the rehearsal all hosts share one `/proc/stat`, so its rows of the host mean nothing there.
- `hosts start` gives a server at most 2 GiB of heap, and the batch cache and the backlog's memory scale with that. Pass `--jvm-option=-Xmx8g --jvm-option=-XX:MaxDirectMemorySize=1t` on hosts that have it.
- The recorder has one subscriber to everything at each server, which stays with that server. That takes a host over a core for a million msg/s, and it does not show clients moving. The publishers do move.
- `hosts limit` measures the network and the disk, and not the processor time that a message needs.
