# Sites of 23 servers, and 320 servers

Each host had 2 cores, one server and one recorder. `docs/multi-host.md` has the method. Each figure is one run, with a build that also
logged its delays once a second.

## 70 servers: a cascade of degraded servers

14 sites of 2 servers sustained 35,000 msg/s of JSON. With the hot site and one other grown to 23 servers, the same rate collapsed: p99
passed 30 s. The verdict also reported missing messages at one server, whose recorder had ended after a drain timeout of only 2 s. All 70
servers had the same delivered count afterwards.

The hot site's serving list shrank from 23 servers to 6 in 17 s:

- A tree was a rotation of the *serving* list, so one change gave most servers a new parent in every stream.
- All degraded servers attached to the last leaf. That leaf then sent ten copies, and degraded too.
- A delay near a root made all descendants look for another parent at once, and they took the first that answered.

| Change | Effect |
|---|---|
| Positions follow the roster, and an unfit interior server swaps with a leaf | Four requests for each change and stream, and no more than two children |
| Stall and lag timeouts grow by 80 ms for each level | The top of a late subtree acts first |
| A server with four children of a stream takes no bypass | Bounds the load of the fastest server |
| With under two thirds of a site serving, only syncs over 750 ms degrade a server; the first hold-down grows with the site | Ends the cascade |
| The sequencer count includes degraded servers' traffic | It had fallen while the load rose |

With all five, the 70 servers passed 35,000 msg/s at p99 506 ms. They were not measured apart. The first has a simulator test.

## 320 servers: a collapse that did not end

All 320 formed one view about 10 s after their start, so the [leader storm](leader-storm.md) did not recur at this size.

Our mistake started the recorders 22 s late. They skipped the ramp, and offered 28,000 msg/s to cold JVMs. Delays passed 3 s at once, and
**eight minutes after the load had ended, the servers had still delivered less than half of it**. Each node thread was saturated:

1. Clients timed out and moved to other servers, which had not delivered their tokens within 400 ms. Each such move opened a side stream.
   One server listed 585 held streams.
2. Frontiers grew to hundreds of entries, and so did each new stream's opening frontier. Expanding one frontier visits all of those.
3. Lagging servers became leaders. In profiles of 32 servers, 86% of the node thread's time was in `StreamTable.expand`, and 75% in stability
   rounds. A round took longer than its interval, so each cycle ran one, and delivery got a few percent of the time.

| Change | Step |
|---|---|
| A run whose predecessors come from its own view and are only late waits 10 s before it goes to a side stream | 1 |
| `expand` merges sorted arrays, in place of a map of boxed ids | 2; the gain was not measured, and the cost is still quadratic |
| Stability rounds take at most a quarter of the time | 3 |

**These changes have not run on 320 machines.** Only the first has a test, since the simulator has no processor limit.

## 320 servers at 20,000 msg/s

A second run on the same build began on time, and passed every safety check. `docs/multi-host.md` has its figures. It was the only other
rate tried, and power loss was not run.

p99 passed 1 s in two of eleven intervals, both just after a heal. The hosts were 65% busy before it, and 85 to 95% while backlog
flowed. Single cycles then took up to 250 ms and syncs up to 650 ms, and a batch passes up to ten servers. The backlog windows of 14 or more
streams open together, and react only after the first delays. A slower start in large sites is the next thing to try.

## Further measurements

| Run | Result |
|---|---|
| 28 servers, 25,000 and 60,000 msg/s | p99 619 ms; overloaded, with 49,000 delivered |
| 70 servers after the changes, 25,000 msg/s | p99 537 ms |
| 70 servers before them, three trials after the collapse | Void: half of the recorders never started |
| The collapsed run of 320 | Its recorders ended early, and the final comparison counted 5,143 violations; the 20 that it lists are messages that had not arrived. No recorder saw a wrong order or a duplicate. The cluster was wiped before it converged, so loss is not excluded. |

## Structure that these changes left

- `RelayTree.compute` overrides the serving list for a solitary server. That was added when the jitter scenario found such a server
  acting as a gateway. It belongs in `Links`, where it would also change the choice of custodians and sequencers.
- A gateway recomputes its whole tree in each tick, though only its wide-area link can have changed. A blocked session likewise expands
  its token in each cycle for up to 10 s.
- A stalled disk has three thresholds: 750 ms in `RoleFitness`, 1 s in sequencing and 1.5 s for views.
