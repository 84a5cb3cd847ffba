# Where a host's processor time goes at 150,000 msg/s

## Problem

On 88 hosts of 6 cores, hosts were about 70% busy at the railway's peak, which left too little for bursts and merges. Profiles from one
large machine say little about these hosts, where a wake-up and a packet cost several times as much.

## Method

One run of f3e3369 on 48 virtual machines of 6 cores: a hot site of 23, and 5 sites of 5 that are 60 ms from it. TLS on, 1,500 apps,
JSON, 150,000 msg/s. Hosts differ too much to compare two runs, so three settings varied inside one: each bit of a host's index chose
one, and each value had 24 hosts. Times are from `/proc`, over 20 s. Hosts are a source of noise that 24 samples only reduce: the
recorder, which had the same settings everywhere, differed by up to 8% between the halves.

| Mean for a host | Cores | Wake-ups a second |
|---|---|---|
| Server | 1.21 | 4,900 |
| Of that: protocol thread; client sockets; log writer; peer sockets | 0.45; 0.28; 0.16; 0.14 | |
| Recorder, mostly the client library's threads | 0.88 | 11,600 |
| The network's tunnels, and kernel threads | 1.11 | 24,800 |
| Stolen by the hypervisor | 0.49 | |

| Setting | Server's cores without | With | Main change |
|---|---|---|---|
| `directIo=true` | 1.31 | 1.12 | The log writer falls from 0.27 to 0.06. |
| Cycles 3 ms apart, not 0.5 | 1.29 | 1.14 | 318 cycles a second, not 1,330. The host's idle time rises from 1.88 to 2.26 cores. |
| A JVM that sees 2 cores, so live sockets are on the protocol thread | 1.30 | 1.12 | 3,000 wake-ups, not 6,900. The protocol thread rises from 0.37 to 0.53. |

The median server's p99 was 261 to 377 ms in the four intervals, and 575 of 9.75 million messages were refused. Three servers exceeded
1 s. One stayed about 7 s behind and had not caught up when the run was stopped, so the verdict failed. The other 47 delivered equally many.

## Decisions

- The interval between cycles now grows with the number of sites on servers of any size. The guess that only servers of 2 cores
  gain from it was wrong. Larger servers stop at 2 ms, the interval that they already use at high byte rates; 2 ms was not compared with 3.
- Live sockets stay on their own threads above 2 cores. The gain is real, but it loads the one thread that limits merges.
- Buffered writes stay the default for now. This run had no merge, and a direct write leaves nothing in the page cache for one. Its
  logs had not turned over either, so every buffered write touched new memory, which overstates that cost.
