# Sending batches without a copy

## Problem

Three servers sustained about 800,000 msg/s of 2 KiB, and the target is twice Kafka's rate. [The limit](live-limits.md#twice-kafkas-rate) was the processor time of six sockets and three files for each message.
In a profile of the whole machine the kernel's copies took 32% of the busy time: 13.7% into sockets, 13.3% out of them and 5.3% into the logs. Five of the six sends are the servers', of a batch that is already in memory.
[`sendfile`](bulk-live.md#not-kept) had covered only three of them, because a batch is relayed before it is written.

## Each option

All runs had 32 cores of Zen 3 whose kernel defaults to BBR, logs on tmpfs, and a fixed offered rate for 22 s. Each row is one run, and each block another virtual machine. Time is that of the servers and the load together.
Commit 69525706 has the switches of the last block. In the first two, the buffers were released too early, which only measures.

| Offered, thousand msg/s | Variant | Carried | µs a message | p99, ms |
|---|---|---|---|---|
| 750 | Huge pages for `malloc` | 738 | 32.0 | 481 |
| | Batches of 2 MiB | 714 | 32.0 | 823 |
| | `MALLOC_ARENA_MAX=2` | 752 | 32.0 | 504 |
| | Reno | 736 | 30.5 | 403 |
| | `vmsplice` and huge pages | 745 | 29.3 | 301 |
| 900 | Unchanged | 795 | 30.5 | Overloaded |
| | Reno | 811 | 29.8 | Overloaded |
| | Reno, `SO_RCVLOWAT` for the rest of a frame, no `TCP_NOTSENT_LOWAT` | 801 | 30.8 | Overloaded |
| | `vmsplice`, huge pages, Reno, no `TCP_NOTSENT_LOWAT` | 895 | 24.8 | 469 |
| | That and `SO_RCVLOWAT` | 889 | 24.9 | 475 |
| 1,000 | **`vmsplice` with receipts** | 886 | 27.1 | Overloaded |
| | That and huge pages | 889 | 27.5 | Overloaded |
| | Also all windows twice as large, in two runs | 851, 842 | 28.9, 31.0 | Overloaded |
| | Also batches of 1 MiB, and huge pages for the load | 883 | 29.4 | Overloaded |
| | With receipts, huge pages and Reno | 997 | 24.7 | 778 |
| | Also all windows twice as large | 1,005 | 23.9 | 532 |

A loop of plain sockets had suggested `SO_RCVLOWAT`, which saved a fifth there. It was a poor model: with 6 busy cores a socket cost 1.3 µs for 2 KiB, and in the full machine about twice that.

## Decision

`ZeroCopySender` passes a batch's pages to the socket with `vmsplice` and `splice`, on stripes and on the live connections inside a site. It does nothing with TLS, so **a secured cluster gains nothing.** Kafka's `sendfile` has the same limit.

The kernel reads those pages after the call has returned, and reports nothing. On one host it reads them until the receiver has, so TCP's acknowledgement proves nothing either. `MSG_ZEROCOPY` has a report, but copies on loopback.

- The receiver sends a **receipt** for each MiB of large batches, and the sender keeps each buffer until then. The first receipt turns the mode on, so old clients and quiet connections get copies and need no pipe.
- After a close, a receiver on the same host may still have the pages in its queue. We first released them at once, and took that case for rare. But a server that was paused for 6 s under load read reused memory in two runs of two. So they are now kept for a minute.
- For longer pauses, the first 16 bytes of a batch, which hold both checksums, are copied. The receiver then rejects reused memory like any damage, as it did in those runs, even if it holds another
  valid batch. Forwarded runs have no checksum, and are always copied.
- Unconfirmed buffers take at most an eighth of the heap's size in all. Beyond that, or where a sandbox forbids `vmsplice`, the connection copies.

**Reno is not selected,** although it adds about 12% here. It would only replace a host's own choice of BBR, whose pacing takes a timer for every few packets, and a host with that choice runs Kafka with BBR too.

## Open

- After a pause of over a minute, a server can log a checksum mismatch for a connection that its peer on the same host has closed.
- On separate machines nothing of this is measured.
- Linux defaults to CUBIC, which does not pace. Neither system was measured on such a host.
