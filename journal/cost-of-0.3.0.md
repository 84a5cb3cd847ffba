# What the fixes of 0.3.0 cost in throughput

```
taskset -c 0-7 bin/benchmark --size 2KiB --dir /dev/shm --log-budget 1GiB --initial-warmup 10s --warmup 2s \
    --duration 10s --trials 4 --latency-rate 0
```

The two commits ran alternately on 8 cores of an idle AMD EPYC machine. Logs were on tmpfs, so the cost of additional syncs is not included.
Nor is that of MQTT witnesses or of second copies of durable subscriptions, which the benchmark does not use.

| Commit | Sustained msg/s | Server CPU, µs/msg |
|---|---|---|
| 0.2.0 (548de096) | 323,548; 314,781; 320,465 | 13.50; 14.84; 14.39 |
| 0a3739a3 | 313,032; 322,075; 292,359 | 15.11; 14.75; 15.97 |

The median rate is 2% lower and the CPU time 5% higher. The ranges overlap.

A later comparison with commit f473d661 had more noise than any difference: 168,246, 378,193 and 218,773 msg/s for 0.2.0, against 289,425, 216,852 and 207,786.

With commit 7822bec7, which has the last fixes, the rates were 320,594, 255,508 and 329,766 msg/s, against 313,111, 114,320 and 221,790 for 0.2.0. The host withheld CPU time during the last two runs of 0.2.0, so this shows no loss, and no gain either.
