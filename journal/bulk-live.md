# Bulk publishers: towards twice Kafka's rate

## Problem

Three servers sustained 584,000 to 702,000 msg/s of 2 KiB with fsync, and Kafka up to 502,000 without. No thread was saturated and 9 of 32 cores were idle.
[live-path.md](live-path.md) had inferred that memory bandwidth was the limit. That was wrong: three limits lay within 20% of each other, so removing any one of them had shown no gain.

All figures are from virtual machines of 32 EPYC (Zen 3) cores, with logs on tmpfs. Machines differed by up to 15%, so only rows of one table compare.

## What limited it

1. **The subscriber's listener.** It took 0.7 to 0.8 cores, but it changes its pooled thread whenever its queue is empty, so no thread showed that. Most of it was the first read of a payload that
   another core had received. A checksum over 2 KiB waits for its own cache misses, and the next message's begin only afterwards.
2. **The windows to the subscriber.** The server refilled a queue of 8 MiB once in a cycle of 2.7 ms, and a wake-up waited 0.4 ms for a core at each of six hops of the credit's loop.
3. **The log writer,** at 0.52 cores in every variant. It had one write of 8 MiB in flight, and then waited for the protocol thread's next cycle. Each segment of 24 MiB cost two more cycles for its seal.

Without those the machine is full, at 27 to 28 cores. A fourth limit then appears: a burst puts the subscribers behind the cache of 512 MiB, which is 0.3 s. Their reads take
2.5 cores, so they stay behind, and the throughput falls by a quarter. The writer's limit had been the backpressure that prevented this.

## Each change

The commits 64445c78 and, with queued writes, 554988c5 have them as switches. Cells are the throughput of the two trials that were offered more than the capacity, in one run each.

| Listener's prefetch | Windows times 4, and only stripes | `sendfile` | Fewer threads | Thousand msg/s | Cores |
|---|---|---|---|---|---|
| | | | | 666, 629 | 24.2 |
| | Yes | | | 816, 826 | 23.3 |
| Yes | Yes | | | 745, 767 | 23.2 |
| Yes | | Yes | | 814, 815 | 22.6 |
| Yes | Yes | Yes | | 844, 848 | 22.8 |
| Yes | Yes | Yes | Yes | 866, 866; 828, 853 | 22.1; 22.3 |

The prefetch shows no gain in the rate here, since the writer was the limit. It lowered the clients' threads from 6.1 to 5.2 cores, and the busiest of them from 0.76 to 0.36.

On a slower machine, with writes queued behind each other and the cache unchanged:

| Variant | Sustained, thousand msg/s | Throughput above it |
|---|---|---|
| Only the queued writes | 655 | 569 |
| All switches but `sendfile`; with Reno in place of BBR | 693; 727 | 570 to 612; 685 to 710 |
| All switches | 769, 753 | 767, 639 |
| All switches, with Reno | 867, 864 | 708, 693 |

## Decision

| Change | Reason |
|---|---|
| Up to 16 MiB of writes are queued, and the task that writes a seal syncs it | Limit 3. Two syncs of a file can now overlap, so a failed one fails all later ones. |
| The client loads 64 KiB of payloads ahead, at a listener's first read | Limit 1. A listener that reads no payload pays nothing. |
| The server's queue, the stripes' queues and the client's window are twice as large, and a fast client's large batches all take stripes | Limit 2. Replication's windows cover 27 ms, and stay. |
| The cache grows to one second of live traffic | Limit 4. At the railway's rates it keeps its size. |
| Stripes without TLS send a recent body with `sendfile` | It saves a copy and the clearing of the socket's pages. |

[striped-delivery.md](striped-delivery.md) rejected `sendfile` because the log may overwrite a file whose pages a socket still holds. Pinning files until the client's credit returns would
have crossed three modules. Instead the header and both checksums are sent from memory, so the client detects any other body and reconnects. A client declares that it checks them, with `JoinVerifiedStripe`.
Without TLS there is no authentication, so such bytes disclose nothing. **A cluster with TLS gains nothing from this change.**

RESULT

## Not kept

- **Reno or CUBIC for the sockets inside a site.** These machines default to BBR, whose pacing sets a timer for each 64 KiB, and a timer is expensive in a virtual machine. Reno gained 5 to 13%. Linux's own
  default does not pace, so the override would only fit the benchmark, and Kafka would not have it.
- **Fewer threads** (4 for clients, 3 for peers and 1 encoder) saved 3% of the cores. JSON, TLS and thousands of apps need the present ones.

## Open

- `sendfile` to peers would save about 6%. A batch is relayed before it is written, so that a slow disk delays no other server.
- The encoder copies each run into its batch (4%), because a batch is one buffer.
