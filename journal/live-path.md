# The live path: one publish, thousands of apps, and the fixed cost

## Problem

Release 0.3.0 took 2.5 to 3.5 ms for one publish and its acknowledgement. On 32 cores, 10,000 apps failed at 110,000 msg/s. Bulk publishers reached 1.4 times
Kafka's rate, and a server of the 320 took 0.91 cores at the peak. The targets were 1 ms, 150,000 msg/s at a p99 under 250 ms, twice Kafka's rate, and 0.45 cores.

Unless stated, a figure is of three servers on tmpfs and a virtual machine of 32 idle cores, in three alternating runs. Profiles are from 5 cores of a very
busy machine, so only their proportions count.

## One publish

A trace of all threads on one clock, for the median publish of a client that awaits each outcome, at a server that is not the sequencer:

| Step | Ends at, µs | Of that, the protocol thread slept in `CycleModerator` |
|---|---|---|
| The query for the frontier and its answer | 330 | 110 |
| The run reaches the protocol thread, and is forwarded | 780 | 300 |
| The sequencer has sealed, sent and written it | 940 | |
| The accepting server has written it | 1,320 | 290 |
| It knows of the second copy, and has written the delivery record | 1,810 | 430 |
| The outcome has reached the app | 2,520 | 420 |

So 1.5 of 2.5 ms were waits that collect work, with nothing to collect. Without them the seal interval of 2 ms would have been the next limit. The rest is about 20 wake-ups of 25 to 60 µs.

- `BatchingFactor` scales both waits with the rate of delivered messages, up to their old length at 8,000 msg/s. We rejected two switches on paper. "No batch is in flight" makes four times
  as many batches at 50,000 msg/s. "The last batch had one message" drops two synchronous clients back to 3 ms.
- The I/O thread answers the query from the durable frontier, which is volatile and is set before any client hears of a delivery.
- The protocol thread serves the first live connection to each peer, with up to 128 KiB in a cycle. That saves two wake-ups on each hop.

| Median, ms, for each of 3 servers in 3 runs | 0.3.0 | Now |
|---|---|---|
| tmpfs | 2.48 to 2.56 | 0.83 to 1.49; 0.83 to 1.06 at the server measured last |
| ext4 | 2.88 to 3.05 | 1.77 to 2.40 |

**The target is missed.** These JVMs were 10 to 15 s old, and each later measurement was quicker than the one before, so a warm server is probably under 1 ms on tmpfs; that was not measured. On a disk an
acknowledgement takes two syncs in a row, of the batch and then of its delivery record ([core-1](bugs/core-1-release-overtakes-acknowledged-hold.md)), which alone took about 0.9 ms. The three changes were not timed apart.

### One sync in place of two

We looked at two designs, and built neither. Each would save one sync of about 0.45 ms, which leaves ext4 above 1 ms.

- **A tentative delivery record in the batch's own sync.** After a crash the server cannot tell whether it had acknowledged the run, so it must take the record as final. It may then have delivered a batch
  that has one copy, on which later messages would depend. It would have to copy such batches before it becomes ready.
- **An acknowledgement once the record is appended,** with the batch durable here and at a second server. A crash may then drop the record, so the server must deliver all its unblocked batches before it
  answers a query. Every query would also wait for the record's sync, or the frontier would lack the acknowledged hold, as in core-1. So a client that publishes again at once gains nothing.

## Thousands of apps

`bin/benchmark clients --system native --apps 10000 --rate 150000,150000,150000 --duration 6s`. Each app has three addresses and sends 15 msg/s, so nearly every run has one message.
Each row includes those above it.

| Change | p99 of each trial, ms | CPU µs a message: servers; apps |
|---|---|---|
| Shared selector threads; pings and queries answered by the I/O thread | 4,706; 1,062; 487, 524, 481 | 90 to 115; 104 to 131 |
| `PollModerator` at both ends, up to 2 ms | 421, 440, 418; 445, 403, 383; 400, 377, 383 | 85 to 89; 105 to 109 |
| `CallbackBatches`, and live connections on the protocol thread | 2,208; 344, 257, 220; 243, 141, 138 | 101 to 109; 74 to 83 |
| The sender is polled only after a signal | 2,677; 504, 221, 167; 399, 337, 311 | 100 to 104; 74 to 77 |
| Polls up to 5 ms apart | **256**, 229, 220; 182, 126, 146; 149, 124, 79 | 93 to 103; 75 to 78 |

**The target was met in two runs of three, and in eight trials of nine.** The last two rows alternated, but the host withheld more CPU time from the first of them (43 to 81 s a run, against 7 to 43),
so the gain of the last row is uncertain. The three results over 2 s were each the first run on a new virtual machine. In the one that we sampled, the log writers took 2.2 cores in place of 0.3, which points to the first touch of memory.
We had guessed a storm of failovers, but no client reconnected. The last row was measured without the 16 sockets that now count for nothing, which shorten its interval by 0.2 ms.

Semicolons separate the runs, and a trial over 1 s ends its run. The machine is nearly full in every row. Under overload runs get several messages, so a lower latency shows as more CPU time for a message.

9,000 silent apps with three addresses took 1.21 to 1.35 cores at each server and 5.1 to 5.6 in their JVM. With polls 2 ms apart they took 0.69 to 0.77 and 2.0 to 2.2, with 5,200 wake-ups a second at a server in place of 18,700.
What remains is a read and a write for each of 10 pings a second. A failover within 400 ms needs about that many.

[client-data-path.md](client-data-path.md) rejected a shared selector because it needs an `SSLEngine` loop, and because a busy client delays the others. `TlsStream` had become that loop since, and a
connection's turn is bounded. A connection gets the thread with the fewest, so a few bulk clients still have one each. The handshake and the stripes still block on their own threads. Netty would have added five jars to
a client that has no other use for them.

### The query for the frontier stays

Its round trip is two of the five packets of a message, and about 45 of the 187 µs. We looked for a way to send a run together with its query, and found none that keeps the rule that a message's past is fixed before its first copy exists:

- The past must have all that the server had delivered when the app called `publish`. So the frontier must be read after that call, and no pushed or cached one will do.
- The client must have it before a copy exists, since it may never hear from that server again. So the server cannot store the run when it answers.
- If the server stores it anyway, a resend without an answer needs the site check of [ordering-8](bugs/ordering-8-failover-overtakes-cause.md). That check has a known gap in a young split of the app's own site. Today the gap covers runs of
  which no copy exists. It would then cover runs that one side has delivered after their cause, while the other side delivers them before it.

A later release could accept that for messages that are not retained, and save a quarter of the CPU time. It is a change of the guarantee, and not an optimization.

## Bulk publishers

`bin/benchmark --system meridel,kafka --size 2KiB --dir /dev/shm --log-budget 3GiB --duration 8s --trials 3`. The host was contended in all but the last run.

| | Thousand msg/s | Server CPU, µs a message |
|---|---|---|
| Meridel, with fsync | 584, 627, 702 | 19.3, 18.8, 17.7 |
| Kafka, without | 281, 488, 499 | 52.9, 23.0, 23.5 |

**Our worst is 1.17 times its best, so the target is missed, and nothing here was made faster.** Release 0.3.0 did not run beside it. At about 680,000 msg/s:

| Threads | Cores: user; kernel | Busiest thread |
|---|---|---|
| Servers: client sockets | 0.9; 3.9 | 0.53 |
| Peer sockets | 0.7; 3.3 | 0.24 |
| Log writers | 0.1; 1.5 | 0.53 |
| Protocol threads | 1.3; 0.3 | 0.56 |
| Encoders | 0.8; 0.1 | 0.06 |
| Reads for subscribers that are behind the cache | 0.7; 1.4 | 0.19 |
| Apps: sockets, stripes, listeners and the generator | 5.1; 3.4 | 0.44 |

No thread is the limit, and 14 of 25 cores are in the kernel. A transfer of 2 KiB through a socket takes 2.6 µs, which is 0.8 GB/s for a core, half of what a loop over cached bytes gets.
The kernel clears a page, fills it and drains it for each of 6 sockets, so with the files and checksums a message is passed over about 25 times, or 35 GB/s. We inferred that memory bandwidth was the limit,
[which was wrong](bulk-live.md). We had guessed page faults in the buffer pool, but the servers' threads had only a few thousand a second.
`sendfile` for the three deliveries would save an estimated tenth, and nothing with TLS. Twice Kafka's rate needs a third of all passes removed.

## The fixed cost

We expected to find idle parts that do too much. They do not. In the simulator, with 320 servers whose data evict each other, a server's whole logic takes 0.011 cores when idle, and under 0.086 with 370 batches a second.
A real idle server of 3 takes 0.055 to 0.09 cores, two thirds of it in 50 ticks a second with a flat profile:

| Idle for 2 minutes, side by side on a busy machine | Protocol thread's cores, first and last 15 s |
|---|---|
| The default compilers | 0.094; 0.055 |
| C1 only | 0.071; 0.054 |
| Huge pages, and C2 after 1,000 calls in place of 5,000 | 0.078; 0.035 |

So a tick costs 0.7 to 1 ms for fetching code after each sleep, whatever it does, and only fewer ticks or cycles help. Ticking retention, administration, sessions and groups at a fifth of the rate would save about 0.02
cores, and was not built. Earlier C2 thresholds more than doubled the compiler's time in the first 10 s, and were [adopted later](compiler-time.md#earlier-c2-for-the-fixed-cost).

The changes above remove wake-ups that the full-size run had: those for each live batch of up to 128 KiB at both ends, and a cycle for each ping and query. The interval between cycles now also reaches 3 ms on large servers,
which [hosts of 6 cores](cpu-on-machines.md) had shown to pay. **Their effect at full size is not measured,** and we do not expect 0.45 cores from them. Six servers in three sites on the busy machine had 2,200 wake-ups a second
each in place of 2,600, in one run each, and their CPU times were noise.

## Two small ones

- A staged QoS 2 message started a session write only if none was in flight, and otherwise waited up to 2 s for the periodic one.
- A durable subscriber sent a request for each acknowledgement. `AcknowledgementQueue` keeps one in flight, and joins the cursors of the calls meanwhile.

## Each interface

12 apps, the servers and the load on 5 cores of a machine whose load changed twofold meanwhile, so only large differences count. Cells are thousand msg/s in two alternating runs, of which the last ran in a quieter period.
The runs with 3,000 apps were not repeated.

| Interface | 0.3.0 | Now |
|---|---|---|
| Java client | 122, 133 | 126, 225 |
| Retained | 78, 75 | 77, 149 |
| Durable, each message acknowledged | 12, 10 | **104, 205** |
| TLS; again in the order new, old, old, new | 81, 154; 135, 124 | 72, 144; 156, 144 |
| MQTT, clean sessions, QoS 0; 1; 2 | 87, 90; 90, 93; 88, 91 | 109, 177; 104, 164; 91, 154 |
| MQTT, persistent, QoS 1; 2 | 66, 63; 18, 29 | 61, 115; 26, 45 |
| 200 persistent QoS 2 apps at 200 msg/s: p99 in ms | 208, 578 | **52, 16** |

[history-1](bugs/history-1-alternating-qos.md) remains: its subscriber got 273 of 300 msg/s on busy cores.

## Open

1. The fixed cost. On 92 hosts at the peak, where each server has 3.5 times the publishes of one of 320, a server took 1.0 cores: 0.40 in the protocol thread, 0.27 for clients and 0.09 for peers. The thread's
   profile is flat, with 16% in ticks. [Earlier compilation](compiler-time.md#earlier-c2-for-the-fixed-cost) saves 10 to 20% in a server's first minutes. [Longer cycles](live-limits.md#the-fixed-cost) save 8%. Not tried: a tick of 40 ms, and one moderated
   thread for all light clients. We estimate 0.03 and 0.07 cores for them, which would not reach 0.45.
2. Overload and flapping at full size, needless views, and the messages held for `previous_site`. A client whose query is late moves, and its next server then starts a site check. Queries no longer wait for the protocol thread,
   which may have removed most of those; it was not tested.
3. One sync for an acknowledgement; see [above](#one-sync-in-place-of-two).
4. Under overload a client still sends a run for each message. Lingering for a part of the outcome's latency would make overload cheaper, and the first trial above more stable.
