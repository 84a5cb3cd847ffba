# The HTTP API

**Problem.** Only the Java client could show views, compare tokens or read concurrent values. An API for other languages must keep the same guarantees,
add no replicated state, and not let a slow client harm others.

It is a `ClientAdapter` over `PublishSession` and `Subscriber`, like MQTT. The alternatives below were rejected by reasoning, and not built.

## Producers

| Option for new messages of an issued id | Result |
|---|---|
| Only on the connection that got the id, as in MQTT | curl, browsers and pools change connections at will. |
| At any server, which refuses a number at or below its delivered mark | The mark lags, and in a split it is stale. A restored or cloned app could give one id two contents, and both would be acknowledged. |
| Only at the process that issued it, which keeps an `IssuedProducer` in memory | **Chosen.** It is exact. The cost is that a load balancer must keep a client at one server. Marked resends work anywhere. |

A refusal or a missing outcome ends the id. Otherwise an app that skips the refused number would have its next message held for good.

Messages that the server numbers cannot take a fresh id for each request, since every server keeps a mark for each producer forever. They cannot simply continue their
connection's id either: behind a proxy, one app's held message would hold another's. An id is therefore reused only after all its messages are delivered here, when it adds no dependency.

## Output

A token and a cursor make the JSON of a small message hundreds of times larger than the message, so one selection could exceed the 32 MiB at which a connection is closed. All output is
encoded in pages of 64 KiB when the socket is writable, and a selection that waits is charged to the unsent bytes. A generator is created for each page: 5,000 resident ones would keep their buffers.

A request is validated whole, so an error means that nothing was stored. Outcomes with a failure have status 409: with 200 or 207 a client that checks only the status would lose messages, and proxies repeat a 503.

## Browsers

MQTT lets any page connect to a secured cluster, since the password is in CONNECT. That is wrong for HTTP: a browser adds the password that was entered for the status page to another site's POST.
So every `Origin` must be listed, and `Host` is checked without TLS.

## Measurements

`bin/benchmark http` at 0310e1d2 and 085477c5, on 32 idle cores that ran 3 servers and the load. Logs were on tmpfs, without TLS. Each figure is a new cluster, after one warm-up round.

`--streams 0 --apps 192 --seconds 3 --trials 1 --set logBudget=4GiB`, with 200 random letters in each message:

| Publisher | Million msg/s | Server CPU, µs for each message |
|---|---|---|
| Java client that awaits each batch of 100 | 1.88, 1.95, 1.98 | 3.5, 3.1, 3.0 |
| HTTP, 100 in each request | 1.36, 1.73, 1.71 | 5.9, 5.0, 5.5 |
| HTTP, numbered | 1.70, 1.81, 1.50 | 6.5, 6.3, 7.2 |
| 6 Java clients that never wait | 6.2, 10.1, 12.1 | 1.5, 1.3, 1.3 |

HTTP has 72 to 89% of the rate of the same pattern in Java, and 14 to 22% of that of pipelining clients. The first three rows are closed loops with about 10 ms for each batch, so they are not the most that more connections would reach.

`--apps 0 --seconds 6 --trials 1`: 5,000 streams at one server got 10,000 msg/s in all, beside 10,000 unmatched messages of 2 KiB a second. None was missing or out of order.

| | p50, ms | p99, ms |
|---|---|---|
| All read | 7.2, 7.1, 6.7 | 17, 12, 12 |
| One more, to all subjects, is never read | 7.0, 6.8, 6.4 | 20, 11, 10 |

## Open

- The publish path was not profiled. Each payload is decoded to characters and encoded again, and each outcome encodes its own token.
- Each stream with views has a reader of its own. Thousands of those were not measured.
- `cursor_trimmed` arrives as an event after status 200, so a plain `EventSource` reconnects until the page closes it.
- A cursor over 32 KiB, which is about 2,300 streams, does not fit into a header.
- There are no durable subscriptions or groups.
