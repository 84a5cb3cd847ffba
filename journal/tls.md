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
may be low because of the short warm-up. The Java client uses the JDK's TLS, to keep its dependencies few.

## End to end: not settled

Three servers with 4 cores each, logs on tmpfs, random payloads. Other work kept the machine's load average between
37 and 277, and that decided these runs more than TLS did.

| Offered msg/s | TLS | p99 | Server CPU µs per message, all servers |
|---|---|---|---|
| 50,000 | off | 3,457 ms; 22 ms | 91; 101 |
| 50,000 | on | 36 ms | 120 |
| 150,000 | off | collapsed; 153 ms | none; 35 |
| 150,000 | on | 7,307 ms; collapsed | 70; 129 |

These runs do not show that the target is met. It needs `meridel bench --rate max` on an idle machine.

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
