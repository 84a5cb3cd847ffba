# Live figures of 0.1.0 to 0.3.0

The manual had these until [later figures](live-limits.md) replaced them. Servers and generator shared a virtual machine, with logs on tmpfs, fsync on and TLS off. Figures without a version are of 0.2.0.

## Sustained rate

```
bin/benchmark --system meridel,kafka,jgroups --size 2KiB --dir /dev/shm --log-budget 3GiB \
    --initial-warmup 15s --warmup 2s --duration 30s --trials 4 --latency-rate 0
```

The figures are of 3 servers on 8 cores, with incompressible messages. With `--system meridel`, **0.3.0 sustained 299,968 and 222,522 msg/s** at 14.9 and 20.2 µs of CPU time a message. Those are two builds (e99edb4e and 80518fcd),
run two hours apart on 8 cores of a machine whose other 24 were busy. The [journal](cost-of-0.3.0.md) compares it with 0.2.0 on one machine.

The comparison with other systems is of 0.2.0. Cells are thousands of msg/s, which four trials bracket to between 4 and 14%. Each column is one
machine, and the order of the systems differed.

| System | A | B | C | D | E | F | CPU µs/msg there |
|---|---|---|---|---|---|---|---|
| Meridel 0.2.0 | 224 | 291 | 381 | 314 | 320 | 242 | 10.9 to 13.2 |
| Meridel 0.1.0 | 392 | 239 | 417 | | | | 10.1 to 13.7 |
| Meridel `baseline` (98328bc), which has no initial warm-up | | | | 115 | 142 | 170 | |
| Kafka, no fsync | 227 | 186 | 244 | | | | 18.1 to 23.9 |
| JGroups, in memory | 511 | Three trials failed, down to 436 | 572 | | | | 8.4 to 9.9 |

**Both targets are missed:** Meridel reaches 0.99 to 1.56 times Kafka's rate instead of twice, and 0.44 to 0.67 times that of JGroups instead of more.
It was also slower than 0.1.0 on two of three machines. The shared cores are the limit, and most of a server's time is the
[kernel's copying](live-speed.md#the-roofline): a message crosses 6 sockets and enters 3 files, where JGroups has 2 sockets and no file.

Kafka had segments of 128 MiB here, because its default ones exceeded the machines' 32 GiB of memory. With those and `--publishers 1` it sustained 43 on D, and passed
its highest trials of 171 and 136 on E and F.

## Latency at 50,000 msg/s

On D, E and F, with `--publishers 1 --log-budget 2GiB --trials 0` and Kafka's default segments:

| System | p50, ms | p99, ms | CPU µs/msg |
|---|---|---|---|
| Meridel | 5.3, 7.8, 7.5 | 24, 56, 42 | 38 to 42 |
| Kafka, no fsync | 74, 9.5, 9.7 | 1,679, 65, 73 | 46 to 77 |
| Kafka, no fsync, `linger.ms=0` | 17, 5.7, 23 | 218, 76, 95 | 61 to 89 |

JGroups, which stores nothing, had a p99 under 1 ms in [earlier runs](live-speed.md) on 32 cores. Those also cover ext4, TLS and 5 servers.

## 14 sites at 150,000 msg/s

14 machines of 6 cores, 80 ms apart, each ran one site of 2 servers and its recorder (`meridel hosts`). All sites sent equal shares of JSON from 896 publishers, after a
warm-up of 22 s. Cells are means over the servers in three alternating runs. The target is half of 0.1.0's frames and CPU time.

| Version | Frames sent a second | Cores | Delivered, thousand msg/s |
|---|---|---|---|
| 0.2.0 | 2,835, 2,876, 2,766 | 0.90, 0.89, 0.91 | 132, 140, 131 |
| 0.1.0 | 11,903, 11,433, 10,476 | 1.18, 1.17, 1.19 | 5, 10, 9 |

**Neither version sustained that rate on these machines**, so the ratios of 0.25 and 0.76 are those of an overload. 0.2.0 refused the excess, and 0.1.0 collapsed.
Five of the six runs were stopped before every recorder had finished, and so have no verdict. [Many hosts](../docs/multi-host.md) has runs with one server on each machine.
