# TLS and authentication

## Provider

The target is that TLS costs under 15% of the sustained rate. `TransportBenchmark` with 256 KiB batches on 4 loopback
connections, TLS 1.3, 3 s after 3 s of warm-up, one run each, 32 cores at a load average of 2 to 6:

| Provider | GB/s | CPU s per GB, both ends |
|---|---|---|
| No TLS | 7.25 | 0.88 |
| BoringSSL (netty-tcnative) | 5.04 | 1.46 |
| JDK 25 | 0.89 | 6.47 |

Servers use BoringSSL. It adds 0.58 CPU s per GB, which is 1.2 µs for each hop of a 2 KiB message. The JDK's figure
may be low because of the short warm-up. The Java client uses the JDK's TLS by default, to keep its dependencies few.

## End to end: a first attempt

Three servers with 4 cores each, logs on tmpfs, random payloads. Other work kept the machine's load average between
37 and 277, and that decided these runs more than TLS did.

| Offered msg/s | TLS | p99 | Server CPU µs per message, all servers |
|---|---|---|---|
| 50,000 | off | 3,457 ms; 22 ms | 91; 101 |
| 50,000 | on | 36 ms | 120 |
| 150,000 | off | collapsed; 153 ms | none; 35 |
| 150,000 | on | 7,307 ms; collapsed | 70; 129 |

These runs do not show that the target is met. It needs `meridel bench --rate max` on an idle machine.

## The client

A profile showed the client's reading thread mostly in `ghash_processBlocks`, and its writing thread in the combined
AES-GCM routine. In `GaloisCounterMode` of JDK 25, decryption in place passes no ciphertext array to that routine, and
the hash then runs as a separate pass. JSSE decrypts records in place. Decrypting 16 KiB with AES-256-GCM, by thread CPU
time, second pass, one run:

| Buffers | GB/s |
|---|---|
| In place, heap | 1.89 |
| In place, direct | 1.44 |
| Separate arrays, which JSSE does not use | 5.06 |

So no tuning of the JDK's TLS helps much. The client now drives an `SSLEngine` in place of an `SSLSocket`, which lets an
app supply BoringSSL and moves many records in each system call. The `meridel` command does supply it. The end-to-end
gain of either step was not measured; `bin/benchmark --system meridel-tls,meridel-tls-jdk` compares the providers.

Two mistakes on the way: the JDK reports `BUFFER_OVERFLOW` from a record's header before the record is complete, which
made the first version spin, and Netty's engine rejects an empty array of source buffers.

## End to end, with one connection for each subscriber

`bin/benchmark --system meridel,meridel-tls --dir /dev/shm --log-budget 8GiB --size 2KiB --warmup 1s --duration 4s --trials 4 --latency-rate 0`
on a 32-core virtual machine that ran nothing else. Its host was busy: the last column is how long the virtual CPUs waited
for it in a run of about 95 s. Even runs had separate I/O threads for peers ([live-speed.md](live-speed.md)).

| Run | TLS off, msg/s | TLS on | Cost | Wait, s |
|---|---|---|---|---|
| 1 | 381,393 | 322,524 | 15% | 541 |
| 2 | 230,626 | 235,953 | none | 832 |
| 3 | 410,775 | 334,307 | 19% | 371 |
| 4 | 562,896 | 379,792 | 33% | 74 |
| 5 | 611,023 | 377,464 | 38% | 63 |
| 6 | 614,933 | 296,455 | 52% | 196 |

Runs 4 and 5 are the credible ones. One I/O thread both encrypts and sends a subscriber's whole stream, and is saturated:
38% of it in `SslHandler.wrap` and 47% in system calls. Meeting the target needs a subscription spread over several
connections, or encryption on another thread.

Netty's buffer leak sampling took stack traces on that thread, about 2% of its samples, and is now off in the server
process. That is below what these runs can resolve.

## Stripes and larger pieces

[Delivery stripes](striped-delivery.md) raised the rate on tmpfs to 430,000 msg/s. A profile then showed Netty wrapping
16 KiB at a time and flushing every few records, and the client's native engine copying heap buffers. Peers and stripes now
wrap whole batches, reads take up to 256 KiB, and that engine gets direct buffers. At 550,000 msg/s the three together
lowered p50 from 1,065 to 114 ms, and server CPU time only from 25.8 to 25.3 µs (one run each).

TLS now costs 8% of the sustained rate on ext4 and 19% on tmpfs, where the cores are the limit.

## Identity

A server's certificate is checked against the name in its hello, not against the host that was dialled, because a
proxy may lie between them and the accepting side knows no host. The CA certifies only servers, so no client
credential can be used on the peer port.

BoringSSL was expected to reject a key that does not match its certificate when the context is built. A test showed
that `config check` passed such a pair, so `PemFiles` now signs and verifies once at load.

## Passwords

A slow hash protects passwords that people choose. With 10,000 apps reconnecting after a failover it would also take
the CPU when it is scarcest. Passwords are therefore always generated, with 192 random bits, and stored as SHA-256.

## `allowInsecure`

It saves certificate handling and the CPU above. It is off because any host that reaches a port could then join the
cluster or publish. Benchmarks on a private network are its use.
