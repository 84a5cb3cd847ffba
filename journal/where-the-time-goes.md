# Where the time goes

One run of the main job on **one machine**, because no cluster was available. It had all 320 servers at 14 sites as real processes, but:

| | The railway | This run |
|---|---|---|
| Hardware | 320 machines | 24 virtual cores and one disk. **The hypervisor withheld half of those cores' time.** |
| Rate of 2 KB messages | 150,000 a second | 300, which is 1/500 |
| Split | 4 hours, about 1 billion messages a side | 50 s, which is 1/288; 10,989 and 4,013 messages |
| Protocol timers | Real time | **32 times slower** (`timeScale=32`), so that the cores could carry the servers |

So the times show this machine and those timers, not production latency. All 320 subscribers got the same 38,261 messages. None was
refused, lost, repeated or misordered.

## The table

Times are seconds from the start of the phase. The limits are computed from probes; all else is measured. Phases overlap, so
"in all" is the cold start plus the time from the first send to the last delivery.

| One machine, 320 servers | Cold start | Steady load, 30 s | Split under load, 50 s | Heal and merge, with load for 21 s more |
|---|---|---|---|---|
| A server has finished when | it is ready | its subscriber has the phase's messages | its subscriber has those of its side | its subscriber has every message of the run |
| **Took** (467 in all) | 165.2 | 41.7 | 66.2 | 193.2 |
| **Limit** (136 in all) | 5.7 | 30.0 | 50.0 | 21.2 |
| Times the limit (3.4 in all) | **29** | 1.4 | 1.3 | **9.1** |
| Limit if the load had no schedule | | 1.6 | 1.3 | 1.4 for the split's backlog, which took 134.4 |
| **50%, 90% and all servers had finished** | 106.5, 112.9, 165.2 | 39.4, 40.6, 41.7 | 59.7, 61.6, 66.2 | 96.8, 188.9, 193.2 |
| The same for the new view | 106.1, 106.7, 107.2 | No change | 27.0, 27.3, 27.4 | 210.5, 210.6, 210.7 |
| Acknowledgement, p50 and p99 | | 2.8, 5.3 | 4.3, 9.0 | 6.8, 12.1 |
| Delivery on the sender's side, p50 and p99 | | 3.1, 6.0 | 4.8, 9.4 | 7.1, 13.8 |
| Delivery on the other side, p50 and p99 | | 3.1, 6.1 | 95, 143 | 145, 168 |
| **The servers' time up to the 90%, in %** | | | | |
| Computing | 3.3 | 1.7 | 1.7 | 1.2 |
| Sending and receiving, in the kernel | 0.1 | 0.4 | 0.4 | 0.3 |
| Putting threads to sleep and waking them, in the kernel | 0.4 | 0.8 | 0.9 | 0.5 |
| On disk: file system code | 0.0 | 0.3 | 0.3 | 0.1 |
| On disk: blocked | 0.1 | **43.7** | **61.9** | 9.7 |
| Waiting for a core, or on a core that the hypervisor withheld | **68.3** | 28.8 | 32.5 | 12.4 |
| Asleep: waiting for a peer, a client or a timer | 15.3 | 24.3 | 2.3 | **75.8** |
| Not yet launched | 12.6 | | | |
| The 24 cores: % withheld, % idle | 45, 6 | 49, 12 | 57, 7 | 54, 18 |
| **Why the last were last** | Waiting for a core. The last 32 were at 11 sites, and had used as much CPU time as the rest (4.1 and 4.2 s). From the view until the last was ready, servers waited for a core 87% of the time. | Waiting for others. Every server's last message came from site13, 6 s after those of the other sites. Why that site was late was not traced. | No slower servers were found. The last 32 were at 10 sites, with the CPU time of the rest (2.1 and 2.0 s). In the last 16 s both groups had a thread blocked on the disk in 98% of the samples. | More work, at a paced rate. The last 32 were all on the side without the hot site, which lacked 2.7 times as much. The median server of each site had finished by 97 s on one side, and at 186 to 190 s on the other. |

## Method

Commit fe9f4aa0, Temurin 25, Linux 7.3 on KVM, AMD EPYC, 125 GiB. Cores 8 to 31 ran the servers, 7 proxies and the load; other work ran on
cores 0 to 7 and shared the ext4 disk. fsync was on and TLS off. All processes together had at most 82 GB resident.

```sh
taskset -c 8-31 bin/meridel dev up --dir cluster --sites 14 --servers-per-site 23 --site-size site13=22 --site-size site14=22 \
    --rtt 80ms --log-budget 96MiB --set timeScale=32 --jvm-option=-Xms96m --jvm-option=-Xmn32m --jvm-option=-Xmx160m \
    --jvm-option=-XX:+UseTransparentHugePages --jvm-option=-XX:SharedArchiveFile=BUILD/classes.jsa
perf record -C 8-31 -e cpu-clock -F 49 -g --kernel-callchains
```

**Load.** A driver that is not in the repository ran the generator and checker of `meridel bench` (`LoadRun`, `Analysis`) and recorded arrival
times. Each server had one publisher and one subscriber to everything, on virtual threads, with a failover timeout of 32 × 400 ms. Payloads were
JSON of 2,088 bytes on average, with bursts, and site1 sent half. The schedule was: warm-up to second 15, steady load to 45, sites 1 to 7 cut
from 8 to 14 at 55, heal at 105, end of load at 130. The cut took 2.3 s and the heal 3.9 s to reach all proxies; view and merge times count from then.
Latencies include the load process's collector pauses of up to 2.3 s, and its sends began up to 1.3 s late (p99).

Each process of `meridel dev` has its own scheduler group, so a proxy gets no more CPU time than one server. The proxies' groups ran at nice -10
and the load's at -18 (`/proc/PID/autogroup`).

**Limits.** Three probes ran on the same cores just before the start. The limit of a phase is the largest of its schedule plus 40 ms, its
disk writes and its copies. Each message counts once at each server, as 569 compressed bytes, and the backlog needs 120 ms to connect.

| Probe | Result | At 320 servers |
|---|---|---|
| `seq 320 \| xargs -P 24 -I{} java -XX:+UseSerialGC -Xmx160m -version` | 5.7 s | The limit of the cold start |
| 12 of `dd bs=4M count=48 oflag=direct,dsync conv=notrunc` at once, the better of two passes | 1,030 MB/s | 5,700 msg/s |
| `bin/benchmark copies --servers 6` | 437,801 msg/s | 8,200 msg/s |

**Shares.** Every 1 to 2.5 s a sampler read `stat`, `schedstat` and `wchan` of every server thread, which gave 7,000 to 33,000 samples of
servers in a phase. Time on a core is from `schedstat`, and perf's kernel stacks divide it into its kinds. A server with a runnable thread waits
for a core for the rest of that time. Otherwise it is blocked on the disk if a thread is in uninterruptible sleep, and else asleep. `/metrics` was read every 10 s.

## Hard cases

- **640 clients with platform threads in one JVM.** Two earlier attempts on this cluster were stopped without a verdict. In the first, the load's
  own threads had not all started after 200 s. In the second, subscribers fell minutes behind, and a thread dump had 262 threads in `Thread.start`
  under `CallbackExecutors.tryExecute`, whose idle threads end after 2 s. Virtual threads removed that. So the measured load met servers that had
  already delivered 71,071 messages and merged once.
- **Faster timers at this density.** With 49 servers on 4 cores at `timeScale=8` and 500 msg/s (commit 9ad6acb7), servers waited for a core 92% of
  the time, and the median delivery took 11 s. All of them still ended with the same set.
- **Not run:** 320 servers at a higher rate or with real timers. The failed attempts used up the time. 300 msg/s is therefore not a measured maximum.

## What stands in the way of twice the limit

1. **The merge waits for its pacing, not for hardware.** From 97 to 186 s after the heal, servers were asleep 92% of the time and blocked on the disk
   0.1%. From 30 to 165 s, the median server of the slower side always held 2,100 to 3,000 messages for the reason `pacing`
   (`meridel_held_by_reason_messages`), and delivered about 90 a second, where the disk allows thousands. Its subscriber had no lag. Grants travel in
   progress reports, whose interval `timeScale` stretches from 128 ms to 4 s, so this run cannot tell how much of the wait remains with real timers.
   The merge of the second attempt had its view after 82 s. Why it was quicker, and which member's grant was lowest, were not traced.
2. **The cold start is 320 JVMs that each load and compile the same code.** The servers used 1,352 core-seconds up to the 90%, which is 56 s of 24
   full cores: 35% in the protocol thread, 30% in `main` and 24% in the compiler.
3. **Small synced writes fill the shared disk at a twentieth of its bandwidth.** The steady phases are within twice the limit only because the
   schedule sets it. During the split the disk took 2,200 writes and 57 MB a second, other work included, and over 80% of the blocked threads were in the
   block layer's throttle (`rq_qos_wait`). Servers with their own disks would not share that queue.
