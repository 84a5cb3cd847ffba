# Finding the sustained rate on separate machines

These runs follow [the first ones](first-runs-on-machines.md), and were written up afterwards. Each host has one server and one
recorder. Payloads are JSON, and each figure is one run. `docs/multi-host.md` has the method.

## A ramp in the warm-up

28 hosts of 5 cores, as 2 sites of 14, failed twice when 150,000 msg/s began at once.

| Attempt | p99 | Observation |
|---|---|---|
| C1 compiler alone | 8.5 s | The servers kept up, but the recorders on slow machines lagged |
| Default compilers | 16.5 s | A transient of 3 s split the views, and backlog was then paced below the live rate |
| A ramp, and 130,000 msg/s | 438 ms | Passed |

A warm-up of over 10 s now begins with a ramp. The rate changed too, so the ramp's own gain is unknown. The ramp avoids the
transient and does not fix it: a cold cluster was not offered the full rate again.

## Direct writes

7 sites of 4 hosts with 3 cores failed at 80,000 msg/s with buffered writes: p99 was 11.9 s, and the processors were saturated.
With `directIo=true` and the first site's share lowered to 0.15, p99 was 520 ms. Those are two changes. At a server outside the
hot site, the writing thread's share of the profile fell from 23.8% to 8.5%.

## Other trials

| Cores | Sites x servers | Rate in msg/s, and p99 |
|---|---|---|
| 3 | 14 x 2 | 30,000: 365 ms |
| 5 | 14 x 2 | 60,000: 391 ms; 70,000: 457 ms; 90,000 failed, with 77,000 delivered |
| 5 | 3 x 4 | 110,000: 487 ms; 140,000: 375 ms; 170,000: 422 ms; 200,000: 709 ms; 230,000 failed at 2,130 ms |

## Faults

| Run | Result |
|---|---|
| 7 x 4 on 3 cores at 40,000 msg/s, nine role faults | The longest delay was 835 ms |
| The same, splits of 15 s | Live p99 802 ms in the worst second. One recorder subscribed late and showed 57 s; it is excluded. |
| 7 x 4 on 5 cores at 80,000 msg/s, an even split of 10 s | p99 2,073 ms, with [clients on few servers](hot-site-failover.md) |
| The same on later code | 1,163 ms. One host was lost permanently, which led to `verdict --lost`. |
| Another split run | Discarded unread |
| Flapping for 10 minutes on 5 cores | p99 214 ms in the median interval, and 643 ms in the worst |
| Flapping on 2 cores, to sample the heap | 991 ms in the worst interval |
| Flapping on one machine with 16 busy cores | 6.4 s; void because of the other load |
