# The local cluster's fault proxy

## Problem

Tests and users need silent cuts, delay and bandwidth caps between real server processes on one machine, without
root. A reset, a refusal or a FIN that crossed a cut would tell a server about the failure at once, and hide every
bug in failure detection.

## Options

| Option | Verdict |
|---|---|
| Network namespaces with `tc netem` | Real packets and real TCP behaviour, but it needs root. Not built. |
| Fault hooks inside the server's transport | Test code in the product, and the sockets would not be tested. Not built. |
| A TCP proxy that drops bytes during a cut | A connection that survived would continue with a hole, which TCP never does. Not built. |
| A TCP proxy that keeps bytes back | Chosen. The end of a stream is queued like its bytes, and a failed connect is an end of stream, so one rule keeps all three from crossing a cut. |

## Bandwidth

A token bucket for each connection would let a control connection pass a full link with no delay, and pacing by
queueing delay could then never be tested. Each directed site pair has one virtual-time FIFO instead. A connection may
put one chunk (0.5 ms of link time, at least 1,500 bytes) beyond the queue's bound and then waits, so busy connections
take turns. Whole socket reads cannot be the chunks: one of 256 KiB is 210 ms at 10 Mbit/s.

Measured with a throwaway program around `FaultProxy` (6 event loops, 1.5 s for each row, one run, a 32-core virtual
machine at a load average of about 7). The probe is one byte on an idle connection of the same site pair.

| Busy connections | Round trip | Cap | Throughput | Probe, one way |
|---|---|---|---|---|
| 1 | 0 | none | 1,428 MB/s (1,095 cold) | 0.6 ms |
| 8 | 0 | none | 5,399 MB/s | 3.2 ms |
| 1 | 80 ms | none | 56 MB/s | 41 ms |
| 32 | 80 ms | none | 1,829 MB/s | 41 ms |
| 8 | 80 ms | 25 MB/s | 24.9 MB/s | 144 ms: 40 of delay and a full 100 ms queue |
| 32 | 80 ms | 1,000 MB/s | 998 MB/s | 75 ms: the 2 MiB windows cannot fill the queue |
| 8 | 0 | 0.125 MB/s | 0.124 MB/s | 193 ms: the queue and 8 chunks of 12 ms |

## Open files

The hard limit here was 20,000 for each process, and a proxied connection takes two. Sharding by destination site
would split a bottleneck over two processes, because a connection carries both directions. Proxies are therefore
sharded by unordered site pair, and the cluster file names a proxy for each destination site.

## Ports

Binding port 0 and closing the socket leaves a race with other clusters, and puts the port into the ephemeral range,
where an outgoing connection can take it while its server is down. A loopback address for each cluster avoids both,
but `no_proxy` settings usually exempt only 127.0.0.1. A lock file needs rules for stale entries and other users.
Chosen: random ports below the ephemeral range, each reserved by a socket that is bound and does not listen. The kernel
enforces the reservation, and ends it with the process.
