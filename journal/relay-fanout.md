# Relay fan-out 2 against 4

## Problem

A wider tree has fewer hops, but each of its interior servers sends a stream more often. The target is at most 1.5 bytes sent for each byte received.

## Numbers

Simulated, with the traffic of `RoutingLoadScenarioTest`, calibrated processors and `Settings.relayFanout`: 14 sites of 23 servers, of which the first sends half. One seed.

| Fan-out | Highest ratio of sent bytes to payload, with 1, 5 and 10 hot streams | p50, ms | p99, ms |
|---|---|---|---|
| 2 | 1.56, 1.40, 1.40 | 29 to 30 | 36 to 37 |
| 4 | 2.65, 1.75, 1.58 | 28 | 33 to 34 |

Real processes: one site of 15 servers on 8 cores, JSON at 3,000 msg/s, three alternating runs of 30 s each.

| Fan-out | p50, ms | p99, ms | CPU µs/msg, all servers |
|---|---|---|---|
| 2 | 26.6, 23.7, 21.5 | 107, 144, 91 | 1,693, 1,708, 1,731 |
| 4 | 31.0, 27.7, 31.1 | 103, 96, 242 | 1,598, 1,650, 1,614 |

## Decision

The default stays 2. We expected 4 to be quicker. It is by 3 ms in the simulator, and was slower on busy cores. It saves 5% of the CPU time, but the busiest server
sends 13 to 70% more, and that server's network limits a merge. `relayFanout=4` selects it.
