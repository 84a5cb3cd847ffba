# Lossy links and expired flows

## Problem

Earlier test machines used BBR and an MTU of 60,000. We joined two network namespaces by a program that delays and drops packets
(MTU 1500, 80 ms), chose CUBIC on their routes, and ran two servers in each as an unprivileged user. A locked route stands in for a host
without BBR. A filter that drops the existing flows for ever stands in for a NAT. p99 in ms, 30 s each:

| Case | 0.1.0, one run on shared cores | Now, three runs |
|---|---|---|
| 0.1% loss, 2,000 random msg/s; the pool alone | 55,050 | 664 to 856 |
| The same with the pool and BBR | | 232 to 354 |
| BBR, 1% loss, 30,000 msg/s of JSON | 23,724, on a very busy machine | 700 to 2,425 |
| The data flows expire | 2,408 | 799 to 954 |
| All flows expire | 922 | 897 to 958 |

BBR without the pool was not measured at 0.1% loss.

## Choices

| Question | Choice | Alternative |
|---|---|---|
| Congestion control | Each socket selects BBR. Any user may, once the module is loaded, which the unit does. | A system-wide default would change other programs. |
| Connections | Start with one, and double when all are busy. `TCP_NOTSENT_LOWAT` makes a busy one visible. | Always 16 would cost 400 sockets for each server, and as many handshakes after each heal. |
| Unit of striping | A batch, reordered in the core, where credit bounds the buffer | Chunks in the transport would speed up one large batch, but need their own flow control. Not built. |
| Dead flows | `TCP_INFO`: segments are in flight and no acknowledgement comes | A short `TCP_USER_TIMEOUT` also ends a connection whose receiver has only stopped reading. Not built. |

## Expired data flows

| Change | p99, ms |
|---|---|
| Replace all connections after two round trips and 260 ms | 1,024 and 1,073 |
| Also after one round trip and 200 ms, for three writes; feeds start smaller | 1,532, 1,720, and refusals in a run whose host took 37% of the time |
| Also: a gateway waits 1 s before it has a site peer forward, and a forwarded request leaves the direct feed open | 799, 922, 954 |

In the second row the gateway took the new connection's slow start for silence. It moved to flows that were dead too, and the parent then ended the
feed that had just recovered. The rows ran on different machines. Single messages still took up to 1,146 ms.

[Path timeouts](path-timeouts.md) have since replaced this detector.

## What remains

At 1% loss, a step from idle to 30,000 msg/s delays messages by 2 to 6 s, and with random payloads causes refusals. It settles in 6 to 20 s.
Cold connections and cold JVMs were not separated. With a warm-up of 20 s, but on heavily shared cores, JSON gave 885 and 1,507 ms, and
the load generator could not keep up with random payloads.

Expiring all flows fails the link, so the views split for about a second. The unit's `modprobe` was not run under systemd.

## Cold JVMs and loss, apart

`bin/lossy-run` now repeats these runs; [earlier figures](earlier-figures.md) has their results. On 12 cores of a busy machine, a step from idle to 30,000 msg/s of JSON on new JVMs, one run each:

| Loss | Refused | Seconds until p99 stays under 1 s |
|---|---|---|
| None | 66,831 | 8 |
| 1% | 87,270 | 9 |

So the slow start is mostly not the loss. On quiet machines, the same step on warm servers passed twice at 1% loss, and a ramp of 20 s on new ones once in three.
In `ss`, one connection of a pool reached 12 MB/s only after 12 s, and the others stayed at 1 to 3. At 1% loss the detector also replaces a connection about three times in 35 s, although no flow
has expired, and p99 then reaches about 600 ms. Neither was changed.
