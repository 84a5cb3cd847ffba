# The transport between servers

## Problem

A server must move gigabytes a second with few copies, replace a silent connection without waiting for TCP, and yet
be small enough that 322 servers fit on one machine.

## Reading frames

Netty's length-field decoder copies reads into a cumulation buffer and returns slices of it. A retained 200-byte
batch would then pin the whole buffer in the log's cache. `FrameDecoder` gives each frame a pooled buffer of its exact
size, and points the socket's next read at that buffer for frames of 16 KiB and more. Smaller frames, and all frames
under TLS, cost one copy. The standard decoder was not measured, so the gain of this change by itself is unknown.

`TransportBenchmark`: two transports in one process, loopback, 6 I/O threads each, CRC32C verified, 3 s after 3 s of
warm-up, one run each, on a 32-core virtual machine with a load average of 2 to 6. CPU is for both ends.

| Batch | Connections | GB/s | CPU s per GB |
|---|---|---|---|
| 256 KiB | 1 | 2.62 | 0.89 |
| 256 KiB | 4 | 7.25 | 0.88 |
| 16 KiB | 4 | 5.06 | 1.39 |

## Sharing a connection between directions

Sending on an accepted connection halves the sockets, but adds a failure. If B drops its connections during a cut and
the resets are lost, A hears B on the new connection and so never suspects the old one into which it still sends.

| Option | Outcome |
|---|---|
| One connection for each pair, with a tie-break by name | Rejected on paper: the winner's attempt may be the one that started inside the cut. |
| Close everything to a peer when any connection ends | Rejected on paper: each side's close can end the other's new connection. |
| An epoch in the hello, raised by `disconnect` | Chosen. A higher epoch closes the older connections of all lanes. |

Frames wait until the hello is answered, and then take whichever connection was established first. Sending them
right behind the hello would save a round trip on first use, but would tie them to an attempt that may never complete.

## A full queue

Dropping single frames would leave a gap inside a connection that both ends take for healthy. The transport closes
the connection instead, so both nodes learn of the loss. The bound of 256 MiB was expected to be out of reach behind
the protocol's credit. That was wrong: three servers at 150,000 msg/s, starved by a machine load average of up to 277,
reached it on the backlog lane, with about 30 streams closed and reopened in two minutes.

## Idle footprint

One server of two, with 1 core, the serial collector and C1 only; one run each, at a load average above 100.

| | CPU until ready | Resident memory | Threads |
|---|---|---|---|
| No cache | 2.96 s | 100 MB | 17 |
| JDK AOT cache (37 MB) | 1.52 s | 101 MB | 18 |
| Also without Netty's leak detection and JFR events | 1.44 s | 101 MB | 18 |

Idle CPU was 130 to 160 ms a second just after the start, and 64 ms ten seconds later: 38 in the node's thread, 13 in
the I/O thread and 11 in the compiler.
