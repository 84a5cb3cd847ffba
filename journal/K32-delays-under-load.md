# K29, K31, K32, K33, K34, K35, K37, K43, K44: delays and refusals under load (open)

## Symptom

K29 to K37 were recorded by the developers, and K43 and K44 were found by independent testers, models. The README lists what each shows.

## State

These runs of 0.3.0 had 8 cores and tmpfs, and precede the last fixes of liveness-1 and timefix-2. Each ran once unless stated.

| Run | Result |
|---|---|
| `audit-local --minutes 10 --seed 1993183711` | `P6` failed in 60 of 496 intervals, 16 of them beside a build. The others follow heals and a pause. `MQTT_RESUME` failed 50 times and `STATE_AGE` 7 times. A second audit left 1 to 32% of the cores idle. |
| `fault-runs flapping --duration 2m` | p99 of 24 s. Its 28 servers need 11 cores. |
| The same with `--sites 5 --rate 500` | Passed, with a worst interval of 577 ms |
| `fault-runs held --sites 4 --rounds 2` | Failed with 1,179 ms in one interval, beside a simulation |
| `fault-runs rolling` | Passed |
| K43's merge with a quarter of the messages and rate | Live p99 of 1,532 and 1,057 ms; 0.1.0 had 840 ms |

The original runs have not been repeated at their size, and no test in `bin/test` shows them. The fixes below remove suspected causes, which is not
proof.

| Bug | Related fixes |
|---|---|
| K31 | liveness-1, liveness-6 |
| K32, K44 | liveness-2, liveness-3, liveness-4, liveness-5 |
| K34 | history-2 |
| K29, K33, K35, K37, K43 | None |
