# Check of consumer groups, the HTTP API and upgrades

A tester who wrote none of this code checked it against the manual, on real processes, with its own load and checker. No run lost a stored message or broke causal order.
There were four defects, which are fixed. The machine had two to five times as many runnable threads as cores, so latency was not judged.

## Promises

| Source | Promise |
|---|---|
| All clients | A stored message reaches every server and subscriber once, after its causes. A refused one reaches none. |
| [Groups](../docs/consumer-groups.md) | Each message is processed at least once, and each key in causal order. A partition has one owner in a view, epochs rise, and a lost assignment cannot acknowledge. An assignment after two owners is contested. |
| [Durable subscriptions](../docs/subscriptions.md) | The newer client ends the older, also after a heal. `--exec` and `--ack stdin` acknowledge only what was processed. |
| [HTTP](../docs/http.md) and [its clients](../docs/http-clients.md) | `Last-Event-ID` resumes at any server. A resend is delivered once. Permissions apply, and a request with an error stores nothing. |
| [Investigation](../docs/investigation.md) | No client can set `user`. A start at a time omits nothing newer, and is causally closed. `trace` needs an administrator, and names what a message waits for. |
| [Upgrades](../docs/upgrades.md) | The data, cursors and commands of 0.3.0 keep working. The level rises only after every server has confirmed. |

## Runs with faults

Two sites have three servers each. Five apps publish and subscribe: two in Python, two in TypeScript, and one with plain HTTP that picks a random server for each request and after at most 150 events.
Each payload has its app's vector clock, and keys are skewed. Three groups of 8 partitions read along: with automatic acknowledgements, with manual ones 400 ms late, and with `--ack stdin`. So does one exclusive subscription.

Servers are killed, paused, wiped and isolated, a site is killed, and the sites are split. Meanwhile members are killed, paused for up to 7 s, closed and taken over.
In each run the checker must also detect a planted loss, repeat, reordering and stale owner, and it did.

| Seed | Commit | Stored messages | Server faults | Member faults | Failed acknowledgements | Result |
|---|---|---|---|---|---|---|
| 1 | d9d22a8e | 8,167 | 6 | 17 | 248 | Findings 1 and 2 |
| 2, with 64 MiB logs that turn over and a lagging group | d9d22a8e | 8,616 | 5 | 31 | 256 | Passed, with the correction below |
| 3 | 956b4d2f | 7,889 | 6 | 24 | 283 | Passed |
| 1 | f3da2012 | 6,394 | 4 | 19 | 337 | Passed |

The runs without trimming also compared all six logs, and 54 starts at a time.

**A wrong guess of the checker.** It first allowed two owners only around injected cuts. In seed 2, two partitions had two owners for about 1 s with no cut, and both could acknowledge.
The servers' logs show concurrent views then, and both partitions were reported as contested. So an overloaded machine is enough for a split. The checker now also allows an overlap if a view had
under five members and a contested assignment follows. Neither rule checks the owners inside one side of a cut.

## Scripted checks

| Area | Cases |
|---|---|
| A secured cluster | Forged `user` and `meridel-user` over HTTP, MQTT, a will, and the commands of 0.3.0 and 0.4.0. Forbidden subjects and filters, and another user's producer id. 24 malformed bodies. `--exec` with a failure, SIGTERM and a hostile subject. |
| One site | Acknowledgements of some partitions in reverse order, a hung `--exec`, deletion, both copies wiped in turn, trimmed starts, a full log, broken HTTP framing, a foreign token |
| A split | `trace` of a held message, no false stability, two exclusive subscribers, a crash in a contested assignment |
| From 0.3.0, by halves, the first after SIGKILL | 2,371 holds and their releases reached three subscribers once and in order. Three offline durable subscriptions continued exactly. 15 commands of 0.3.0 worked. |
| Finalization | It waited for servers that were down, and named them. It completed with its initiator killed and the last server wiped. A restored backup took level 2. |

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | The server cleared `contested` when it sent the assignment. If that member was paused or killed, no valid owner was told to reconcile. | Fixed in 18725eed. After a kill, the successor was told in 1 of 3 trials before, and in 3 of 3 after. |
| 2 | A resumed member got `onAssigned` 3.4 s after its successor had the partition. It got no message. | Fixed in 18725eed: the callback waits for a valid lease. |
| 3 | `--ack stdin` took any token. One that was never printed acknowledged 95 unprinted messages. | Fixed in f3da2012, and checked again |
| 4 | The Python and TypeScript clients took a start time for a cursor. It entered the causal context, and every later publish was refused. | Fixed in 725e1b58 |
| 5 | A client that moves away from a full server loses its assignments. 7 of 101 messages repeated with no fault. | Within the promise |
| 6 | `--durable` with `--from TIME` starts at that time on every run, as with a cursor. A group ignores the start. | The manual now says so. |

## Open

- Finding 2 has no regression test, and occurred in only one of three runs before its fix.
- Over HTTP, a trimmed start time first gets a `progress` event with an early cursor, and then `cursor_trimmed`. A client that fails over resumes from that cursor and not from the time. It can
  then get older messages, or be refused by a server that has all the newer ones. Fixed since: that first event has no id.
- Not run: exactly-once effects with `TrackUsage`, a browser, `from=state` under faults, skewed clocks, finalization by a retirement, a rollback between two builds with feature levels, and MQTT sessions in the upgrade.
