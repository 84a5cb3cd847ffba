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

All with `bin/benchmark clients` on a machine that other work had overloaded.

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

## The machine is the limit

A message is three packets on three cold sockets. At 15 msg/s for each app, the servers took about 105 µs for it and the
clients' process 90 µs, so 150,000 msg/s need nearly all of 32 cores. The servers' socket threads were 58% of their time, and
62% of that was in the kernel. Halving the cores and the apps shows the knee: on 16 cores, 3,500 apps had a p99 of 54 to 61 ms, and
5,000 had 192 to 343.

5,000 apps on 16 cores, while other work used the rest. The variants ran in rotation, three times. A run has three trials of
5 s, and a cell gives each run's last trial. Each row includes those above it.

| | p99 ms | Server CPU µs/msg | Cores of the clients |
|---|---|---|---|
| Before | 424; 422; 154 | 107; 109; 105 | 7.0; 6.8; 7.1 |
| Clients' JVM with the parallel collector, huge pages and platform threads as pollers | Ended at 1,062 in its first trial; 308; 118 | 106; 111; 106 | not read; 6.6; 7.0 |
| A new virtual thread for each callback, in place of a pool for each client | 276; 258; 228 | 110; 112; 104 | 6.5; 6.5; 6.6 |
| Servers with huge pages and without Netty's recycler | 247; 199; 139 | 110; 102; 103 | 6.6; 6.7; 6.8 |

Each gain is about 5% of one side's CPU time, which is near the noise. First trials had a p99 of 275 to 1,062 ms, while compilers
were still running and the clients' heap grew; that heap is now touched at the start. Its pauses were 63 to 236 ms with G1 and 10,000
apps, and 33 to 70 ms with the parallel collector. The two server options were not measured apart.

No gain, in one run each: callback threads that wait without a timeout, 7 carrier threads in place of 16, compact object headers.
Not built: one selector for all clients of a JVM. The MQTT apps, which have one, took 55 µs. It would serve only a process with
thousands of clients, which is a load generator.

**The full size failed.** With all of these changes, 10,000 apps on 32 cores had a p99 of 2,101 ms on ext4 and 2,015 ms on tmpfs, the
second on an idle machine. Both were first trials, and a p99 above 1 s ends the run. That is worse than the 293 and 496 ms of
another day. The servers took only 82 to 85 µs for a message, so runs held several messages, as they do in any overload. A slower
machine, the first trial's compilation and the clients' new JVM options are all possible causes; none was tested.

**It was no regression.** We next guessed a single poller thread, but the JDK starts one for every four cores. Then `c04d88a`, which had given the
better figures, and `e8d6fea` ran alternately on an idle virtual machine. Cells are p99 in ms at 120,000 and twice at 150,000 msg/s.

| Version | Run 1 | Run 2 | Run 3 | p99 of three servers on ext4 at 50,000 msg/s |
|---|---|---|---|---|
| `c04d88a` | 4,305 | 153, 423, 297 | 341, 735, 292 | 13.7, 12.7, 11.3 |
| `e8d6fea` | 511, 1,394 | 80, 194, 146 | 238, 299, 232 | 15.1, 20.9, 13.3 |

Each version's first run waited two to five times as long for the host's processors as its others. With under 20% of spare time, that is an overload.
The last column shows that most of the p99 of 69 ms on ext4 was the disk of that day, although the newer version was slower in each pair.

Further single runs on 19 cores, while other work used the rest:

| Apps, msg/s | Variant | p99 ms, by trial | CPU µs/msg, servers and clients |
|---|---|---|---|
| 6,000 at 90,000 | Defaults | 38, 65, 45 | 86 to 89; about 100 |
| 10,000 at 90,000 to 130,000 | Defaults | 282, 631, 438, 658, 1,582 | 101 down to 77; not read |
| 6,600 at 99,000 | Defaults | 216, 179, 184 | 89 to 95; 90 |
| 6,600 at 99,000 | Half the servers' I/O threads; 10 carrier threads, and no thread tracking or JVMTI transitions in the clients | 663, 289, 276 | 85 to 93; 82 |

The last variant was dropped. Not built: delaying small writes by up to 30 ms, so that an acknowledgement and a delivery share a packet.
It might save 18% of the machine's time, but would only add latency on a server that has its own cores.

## Filtered subscribers in a merge

The [railway's merge](merge-benchmark.md) spent 1.1 to 1.2 cores for each million msg/s on the one matcher thread, and 0.4 on waking the threads of client sockets. With 32 filters that each match
1 message in 10,000, 17.5% of the batches have a match. `bin/benchmark replay --messages 5000000` isolates that path. Cells are the last three of 5 to 8 trials in one server, on 5 cores of a busy machine.

| 32 subscribers | Million msg/s | Matcher, cores for a million | Decompression on other threads | Client sockets |
|---|---|---|---|---|
| 0.3.0's matcher | 1.13, 1.08, 1.03 | 1.13, 0.94, 0.94 | | 0.30 to 0.36 |
| Levels hashed once, byte by byte; a pool; shared writes | 2.37, 2.67, 2.25 | 0.46, 0.27, 0.44 | 0.25 to 0.28 | 0.07 to 0.09 |
| Levels found and hashed 8 bytes at a time | 2.38, 2.50, 2.54 | 0.39, 0.36, 0.36 | 0.23 to 0.27 | 0.07 to 0.09 |

With 32 subscribers the 5 cores are nearly full. One subscriber went from 1.41, 1.46 and 1.66 million msg/s to 4.65, 4.73 and 5.01, of which the last 1.1 came with the 8-byte scan and with headers that stay encoded.
The changes of the second row were made together. Their separate gains are from the profiles, in cores for a million msg/s:

| Change | Before | After |
|---|---|---|
| The Bloom filter mixed each level three times through `SplittableRandom`. It now sets four bits of one word from the trie's hash. | 0.24 | 0.05 |
| The subject became a string and substrings, and each level took three lookups in a `HashMap`. | 0.26 | 0.12 |
| Decompression left the matcher, except when that has nothing else to do. It costs as much as before. | 0.24 on the matcher | 0.09 |
| Matches in batches that are over 2 s old wait up to 20 ms to share a write. | 0.33 with the wake-ups | 0.09 |

Where nearly every message matches, nothing changed: `subscribers resume --count 500 --behind 20s` on 5 cores took 1.7, 1.9 and 1.8 s before, and 1.8, 2.2 and 1.8 s after.

In a merge the matcher keeps up with the protocol thread, so that thread woke it for nearly every batch. It now wakes it once for each poll. Subscriptions then took 6.7% of the protocol thread's samples,
spread over index lookups, cursors and the journal.

Not built:

- **Reading only the subjects of a batch from disk.** The one checksum covers the whole body, so a damaged subject would silently drop a match. The read of whole batches is now half of a replay's cost.
- **Stopping decompression at the last match.** A batch of 60 messages is one zstd block, which decodes whole.
- **A cache of results by subject.** It would cost about as much as the trie, and fails on subjects that never repeat.

Decompression is a floor of about 0.3 cores for a million msg/s in this scenario. Only smaller compression frames would lower it, at the price of the ratio.
