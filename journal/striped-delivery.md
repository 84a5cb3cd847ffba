# One subscription over several connections

## Problem

At 650,000 msg/s the I/O thread that feeds a subscriber to everything was 80% busy, 87% of that in system calls. With TLS
it saturated at 380,000. Kafka's subscriber in the same benchmark has three connections.

## Options

| Option | Outcome |
|---|---|
| The app opens one subscription for each part of the subjects | Loses the causal order between the parts. |
| `sendfile` from the log | Not built. It cannot serve TLS, which production uses, and a reused segment file could be overwritten while its pages are still in a socket's queue. |
| Encrypt on another thread | Not built. The system calls and the client's decryption would stay on one thread. |
| More connections, with a sequence number in each frame | Needs a reordering buffer, and a rule for every other frame. |
| **More connections, with a marker on the first** | Chosen. `Striped(i)` means "read the next frame from stripe i", so no other code sees a change of order. |

The server offers stripes only after 64 MiB above 200 MB/s, so no app sets anything and light clients keep one connection.
A stripe that cannot connect, as behind a load balancer, is never used. One that fails later ends all of them, and the
client resumes from its cursor as after any lost connection.

## Measurements

3 servers on tmpfs, 32 idle cores, random 2 KiB payloads, trials of 5 s, one run each:

| | Without | With |
|---|---|---|
| Best sustained of two trials, msg/s | 554,000 | 626,000 |
| Throughput in the failed trial | 516,000 of 742,000 offered | 413,000 of 816,000 |
| With TLS | 378,000 (an earlier day) | 430,000 (with the next two changes in [live-speed.md](live-speed.md)) |

We expected twice the rate. The limit moved at once: to I/O threads that a stripe shared with a peer's stream, and then to
the subscriber's one listener thread and the machine as a whole.
