# Serving many filtered subscribers

The problem: with 10,000 filtered subscribers and 150,000 msg/s, a reader for each would make 1.5 billion
subject tests a second and decompress each batch up to 10,000 times. That figure ruled it out; it was not
measured.

## Design

Subscribers at the head share one core subscription and one trie. The hard part is the move between a
subscriber's own reader and the shared one, with no gap and no repeat:

- **Joining** needs both readers at the head, with no read pending. The join travels through the same
  queue as the batches, so it takes effect between two of them.
- **Leaving** happens in the matcher, at the cursor before the first range that the subscriber's queue has
  no room for. A slow subscriber therefore never delays the others.

| Question | Options | Choice |
|---|---|---|
| What a matched message holds | A slice of its batch; a heap copy that its subscribers share | A copy. With slices, a queue of 100-byte messages could pin a whole batch for each. |
| Memory of stalled subscribers | Block all at a total; disconnect; drop the queue and reread | Drop and reread. Blocking lets a few stalled clients stop everyone. |
| A batch that cannot be read | Retry here; fail with `unavailable` | Fail. Another server may have it, and the cursor is valid there. |

## Measurements

All with `bin/benchmark clients` on a machine that other work had overloaded; `docs/client-sessions.md` has
the commands.

| Run, 10,000 apps, 2 KiB | Result |
|---|---|
| MQTT, 50,000 msg/s, 5 s of warm-up | p99 3.7 s |
| Java client, 150,000 msg/s, 5 s of warm-up | p99 5.4 s, and 9.4 s in a longer run under the profiler |
| MQTT, 150,000 msg/s, 1 GiB budget, twice | Apps were disconnected. The second run showed `budget_full`: a server had dropped out of the view, and 1 GiB is 7 s of the warm-up's traffic. |
| MQTT, 150,000 msg/s, 8 GiB budget, 25 s of warm-up | p99 332 ms, against a target of 250 ms |

The first guess was that the one matcher thread is the limit. In the profiled run it used 6% of a core,
the protocol thread 32% and each of six I/O threads about 20%, while the JIT compiler still used more than
a core, the load process 7 cores, and the machine had 2% idle time. No server thread was saturated, so
nothing was tuned. The target needs a run on an idle machine, with the Java clients in several processes.
