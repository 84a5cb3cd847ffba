# The client's data path

## Problem

One client must move a million 2 KB messages a second, and 10,000 idle clients must fit in one JVM.
At 2 GB/s a single loopback TCP stream is itself near its limit, so the client can afford about one
copy of each payload besides the kernel's.

## Choices

| Question | Chosen | Not built, and why |
|---|---|---|
| I/O | Blocking sockets, a reader and a writer thread from the app's thread factory | A shared selector needs a hand-written `SSLEngine` loop, and lets one busy client delay all others. Virtual threads give the same sharing. |
| Timeouts | One ticker thread for the JVM, every 25 ms | A timer task for each client is 400,000 heap operations a second at 10,000 clients. |
| Publish buffer | A pooled direct buffer for each run, sized at twice the previous run, up to 256 KiB | A fixed 256 KiB buffer costs 2.5 GiB when 10,000 clients each have one message in flight. |
| Batching | Send at once while under 2 runs are in flight, otherwise wait until full or 1 ms | A fixed linger adds latency to an idle client. |
| Context | Joined once for each delivery frame | A join for each message allocates a frontier. The server has delivered the whole frame, so later messages follow it anyway. |

## Measurements

`ClientBenchmark`, 3 s after a 2 s warm-up, one run each, on a 32-core virtual machine with a load
average near 6. Messages a second:

| Case | Default heap | 1 GiB heap, pre-touched |
|---|---|---|
| Publish, 1 thread | 926,000 | 1,007,000 |
| Publish, 4 threads | 781,000 | not run |
| Subscribe, copied | 663,000 | 1,219,000 |
| Subscribe, borrowed | 1,168,000 | 1,085,000 |

With the pre-touched heap the sink's thread used 88 to 95% of a core and no client thread more than
56%, so these are the limits of one TCP stream and not of the client.

The first reading of the default-heap column was that the copy halves the rate. It does so only while
the heap grows: with a pre-touched heap the copy cost 0.2 µs of CPU a message (2.1 against 1.9).
`setBorrowMessages` is therefore off by default: it saves that, and 2 GB/s of garbage, but a retained
message loses its content.

Four publishing threads were slower than one. They share the lock under which the payload is copied.
Reserving space under the lock and copying outside it is the next thing to try.

## Local token comparison

The first rule considered was that a token that literally covers another, and differs, is after it.
That is wrong for compact tokens: `{s:10, t:1}` and `{t:1}` are equal if `t` opened after `s:10`. The
client decides locally only if every entry of one token is strictly below the other's.

## Failover and many clients

Against three server processes, with one message a millisecond and SIGSTOP on the client's server,
the longest publish-to-delivery time was 487 ms, with no gap or repeat in 5,000 messages (one run).

10,000 clients on virtual threads in one JVM, over 5 s with no traffic. The machine's load average was
55 to 91, so the CPU figures are rough.

| Failover timeout | Heap, subscribed | CPU cores, connected only | CPU cores, one subscription each |
|---|---|---|---|
| 400 ms | 96 MiB | 1.2 | 3.7 |
| 4 s | 102 MiB | 0.5 | 0.8 |

The cost is the pings, 100,000 a second at the default, and the ticker's visits. The second row also
has the change that visits a client only every sixteenth of its failover timeout; the two effects were
not measured apart. Fewer pings by default would lengthen a subscriber's failover, so the default stays.

## The writer's wake-ups

A busy writer woke when a run opened, when a token sealed it, at each acknowledgement and at the end of the linger time. It now
keeps its timer set, and sealed runs wait for it too unless they are large. At 300,000 msg/s with 12 publishers and 3
subscribers on 16 cores, alternately:

| | Cores of the load process | Client threads scheduled a second | p50 ms |
|---|---|---|---|
| Before | 4.02; 3.81; 2.82 | 29,128; 30,886; 33,266 | 22.7; 21.4; 19.6 |
| After | 3.84; 3.62; 2.62 | 22,329; 24,566; 27,191 | 23.6; 21.3; 19.3 |

The servers' CPU time was 1 to 3% higher in each pair.
