# Packets and cycles at the railway's peak

## Problem

On [320 machines](range-fetch-on-machines.md#320-machines) a server took 0.80 cores at 150,000 msg/s, for a goal of 0.45, and its host's tunnels 0.91. Most of that did not depend on the messages.
Medians of 100 hosts outside the hot site, in cores, during the warm-up's ramp and after it:

| Received, MB/s | Cycles a second | Protocol thread | Host without server and apps |
|---|---|---|---|
| 0 | 106 | 0.07 | 0.08 |
| 12 | 341 | 0.32 | 0.57 |
| 89 | 333 | 0.34 | 0.92 |

The 23 busy streams seal a batch every 40 ms at any of these rates. So the cost follows the batches, their control frames and the cycles. One server sent 1,350 control frames a second in its site.

## Frames

The simulator counted the frames that a server outside the hot site receives in a second, with 14 sites of 23, 23 streams of small messages and cycles of 6.5 ms. One seed:

| | Transfers | Offers | Pings | Inventories | Credits | Others | Live p50 and p99, ms |
|---|---|---|---|---|---|---|---|
| Before | 504 | 504 | 249 | 73 | 56 | 22 | 128, 173 |
| Transfers carry the durable prefixes | 504 | 65 | 249 | 73 | 56 | 22 | 131, 174 |

A server delivers a batch once another server of its site has synced it. Each parent said so in an `Offer` after its sync, which is a packet and an acknowledgement for each batch and child.
But any server's copy will do, and transfers arrive from all over the site, 2 ms apart. While a server has synced at least 8 streams in 60 ms, each of its transfers now carries the durable prefixes of all of them.
It still sends an offer to another site, to a child that is behind, and when a stream pauses. With fewer streams nothing changes, so one publish on an idle cluster takes as long as before.

At the peak a batch has 140 KB, and a child returned credit for each 256 KiB. Inside a site that is now 2 MiB, or a quarter of the window. By computation, that is 40 credits a second in place of 300. The table's batches are too small to show it.

| Not built | Why |
|---|---|
| A relay forwards only after its sync | Each hop waits one more cycle, and one slow disk stops its whole subtree. |
| Two neighbours report their prefixes in each tick | 100 frames a second, and about 15 ms more for each delivery |
| Transfers replace pings | They wait behind other data tasks, so a busy receiver would take its peers for unresponsive. |
| Pings every 200 ms in a site | It would save 115 frames a second, and delay the detection of a failure by 200 ms. |

## Cycles

[Cycles of 6.5 ms](live-limits.md#the-fixed-cost) had an exception: 3 ms within 10 s of a frame of backlog. On 160 machines that applied almost always, since a single batch arrived as backlog in a quarter of all steady seconds.
34 hosts had at least three seconds of each kind at the full load, which compares the intervals on equal machines. Means, in cores:

| Cycles a second | Server without compilers | Its protocol thread | Its log writer | Apps | Tunnels and the rest | Subscriber's lag, ms |
|---|---|---|---|---|---|---|
| About 337 | 0.724 | 0.316 | 0.055 | 0.942 | 1.249 | 108 |
| About 156 | 0.651 | 0.259 | 0.038 | 0.905 | 1.189 | 116 |

That is 0.17 cores of a host, which a merge needs most, so the exception is gone. A cycle that leaves backlog waiting is still followed by the next at once, and above 185 MB/s of appends the interval shrinks as before.

## The subscriber

On the machines the apps took 0.73 cores for the subscriber, and 138 µs for each message that they published. Locally, zstd was half of a subscriber's time: 2.4 µs for a message of 2 KiB, or 0.36 cores at the peak.
The client handed each next batch to another thread, although the listener's thread kept up. It now does so only while 12 batches wait. Two subscribers read the same 60,000 msg/s at the same time, on 5 shared cores, in two runs of three intervals:

| Prefetch | µs of the process for a message |
|---|---|
| Always | 4.96, 4.28, 4.28; 4.84, 5.22, 4.64 |
| From 12 batches on | 4.49, 3.78, 4.14; 4.73, 4.06, 4.57 |

That is 9% in the mean, from fewer wake-ups and buffers. We had expected a cached buffer to speed up zstd itself, and its time did not change.

## On machines

Medians of the hosts outside the hot site at 150,000 msg/s, in cores. Each row is one run on other hosts, and other commits differ too. Two runs of the earlier code on 160 hosts differed by 0.1 cores, so only the cycles above are compared on equal machines.

| Hosts | Code | Seconds | Server without compilers | Its protocol thread | Apps | Tunnels and the rest | Control sent in the site, KB/s |
|---|---|---|---|---|---|---|---|
| 160 | Before | 40 to 49 | 0.70; 0.81 | 0.32; 0.36 | 0.84; 0.91 | 1.20; 0.99 | 57; 60 |
| 160 | With all three changes | 40 to 49 | 0.62 | 0.26 | 0.70 | 0.94 | 29 |
| 320 | Before | 42 to 54 | 0.68 | 0.34 | 0.66 | 0.93 | 60 |
| 320 | With all three changes | 41 to 49 | 0.67 | 0.30 | 0.68 | 0.87 | 45 |
| 320 | The same run | 430 to 448 | 0.65 | 0.31 | 0.57 | 0.90 | 42 |

**The goal of 0.45 cores is missed,** and on 320 hosts the gain is within the hosts' differences. We had estimated 80 µs of the tunnels for each packet, and so 0.2 cores for the offers and credits. They saved at most 0.06 there.
A local comparison with 17 servers on 5 cores was saturated, and shows only that the checker found no violation.

Of the last row's 0.65 cores, client sockets take 0.13, peer sockets 0.09 and the log writer 0.04, mostly to copy 85 MB/s four times. The protocol thread still takes 0.17 at 5,000 msg/s.
Its profile is flat: ticks and tasks take a quarter each, and no other part over an eighth. So the goal needs a protocol thread of about 0.1 cores, which no batching within today's latency reaches.

## Open

- Pings are now over half of the control frames, because 23 rotated trees make every site peer a neighbour. With two trees that all streams share, a server would have about four.
- A publish costs about 90 µs of a server's client threads, by the difference between the hot site and the others.
- Huge pages for an app's heap saved 4 to 5% of a subscriber in three intervals of three. The load generator does not use them.
