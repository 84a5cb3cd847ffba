# Independent check of the outbox

A tester who wrote none of the code ran b55b93bd on real processes, on four shared cores. Latency and rates were not judged.

## Promises

1. An enqueued or acknowledged message is delivered once and in order, across crashes, moves and splits. A rolled-back one never is.
2. Only a restore, a clone or a discard repeats a message. A repetition from a copy keeps its `meridel-entry-id`.
3. A retained message replaces the outbox's earlier values, and not a value that another app writes while it waits.
4. A refused message is retried and blocks later ones, until it is stored or discarded.
5. A full, locked or damaged outbox, another cluster and another user give a clear error and lose nothing silently.
6. After a kill of the command, each delivered line has an outcome in one of two runs.
7. A numbered MQTT message is delivered once, wherever it is resent.
8. A program for 0.3.0 works or gets an error that names the upgrade. The new client works with servers of 0.3.0.

## Findings

| | Finding | Steps | State |
|---|---|---|---|
| 1 | After a restore, a released hold stays in the retained state, although the release is delivered last. | With no client, `enqueue` a retained hold, and copy the file. Drain it with a client. Restore the copy, `enqueue` the deletion with no client, and drain. The log has hold, hold, release, and `retained list` has the hold. | Fixed by [entry marks](outbox.md#replacing-a-repeated-entry), for a repetition that precedes the release. `OutboxTest.checkReleaseAfterARestore` |
| 2 | The four steps for numbered MQTT messages left a released hold in the retained state. | Store a retained hold with its three properties, and disconnect. Connect, resend it, and await its PUBACK. Publish the deletion as number 1 of the new id, with the token of CONNACK as its only first token. | The steps now add the last acknowledgement's token. The server cannot detect an app that omits it. |
| 3 | The changelog's upgrade step did the same. | Publish two retained holds without an outbox. In a new outbox, `enqueue` both deletions, only the first `withAfter` the last outcome's token. The second hold stays. | The step now uses `includeToken`, which left no hold. |
| 4 | `JdbcOutbox` deadlocked on PostgreSQL, with the counter locked. | In a transaction, call `enqueue(connection, m)`. On another thread, call `publish` or `enqueue(m)`. Call `getPendingCount()` before the commit. | Fixed: the count borrows a connection. `JdbcOutboxTest.checkCountInTransaction` |
| 5 | An MQTT app for 0.3.0 can lose a guarantee with no error. | Publish twice with only `producer` and `sequence`: both are delivered. With only Request Problem Information 1, PUBACK has no `id` or `token`. | By design, and in the changelog. The server now logs the client id for the first case. |
| 6 | A file that is truncated to 0 bytes opens as a new outbox. | Enqueue with no client, run `truncate -s 0 FILE`, and open it. | Fixed: the file is created by a rename, so an empty one is damage. `FileOutboxTest` |
| 7 | The command of 0.3.0 prints `unknown` and "may still be delivered" for a named message. The advice to upgrade is only a logged warning. | `publish --producer desk --first-sequence 1 a b` | The author lists it. |
| 8 | The error for another cluster says "the client's token or cursor is from another cluster". It names neither the outbox nor the manual's `wrong_cluster`. | Use one outbox with two clusters. | Fixed. `OutboxTest.checkOtherCluster` |

Of the defects in [outbox.md](outbox.md), the manual states the repetition after a discard, the wider replacement after a restart, the stop at a damaged entry and the limit of `publish`.
The first two were not reproduced.

## Fault runs

Two sites had three servers each, with a round trip of 20 ms. Up to two servers were down, and others were paused. Nine app processes ran at a time. Each got SIGKILL after 1 to 9 s
and restarted at a random site: `FileOutbox` with `enqueue` and with `publish`, a file that was cloned and restored at each kill, the command, a Paho Python client with numbered messages, and two
processes each on SQLite and PostgreSQL. Each of those four had two threads, with rollbacks and savepoints. Every message was a retained value or a deletion.

The checker compared each of the six servers' logs and retained states with the apps' records, and with a counter in the apps' transactions.

| Run | Further faults | App kills | Server kills, cuts | Messages | Lost or misordered | Repeated | Stale retained values |
|---|---|---|---|---|---|---|---|
| 120 s | | 227 | 3, 3 | 54,833 | 0 | 321 | 11 to 13 restored |
| 200 s | Three immediate restarts of PostgreSQL | 370 | 5, 5 | 102,106 | 0 | 289 | 17 restored; 0 MQTT, with the corrected steps |
| 150 s | Connection resets every 2 MiB | 267 | 6, 4 | 76,005 | 0 | 219 | 15 restored; 32 MQTT, with the earlier steps |

All repetitions were of the restored file, and kept their entry ids. All servers had the same retained state. A value counts as stale if a later message of its subject follows it in that server's log.
Subjects spanned restarts for the databases in all runs, and for `enqueue` on a file and MQTT in the last two. A fourth run is void, because the tester deleted its data directories before its check.

## Single cases that passed

- All 7,792 single-bit flips and 973 nonempty truncations of a file of 974 bytes gave an error and left the file unchanged. A second process got `locked by another process`.
- On a tmpfs of 1 MiB, 847 lines were stored and 2,153 refused as `outbox_error`. Exactly 847 were delivered.
- `budget_full` (2,500 messages), `retained_quota` (60) and `not_authorized` were retried, and then delivered once and in order. `--discard` at another site dropped only a `too_large` message.
- Another app's renewal survived a waiting deletion. Another user was refused while messages were pending, and accepted afterwards.
- An outbox with pending messages went from secured servers of 0.3.0 through their upgrade, and its deletion removed a named hold.
- The command of 0.3.0 published and subscribed without a name. Its `last-sequence`, and both commands of its `crew.py`, got the advice to upgrade.
- A numbered MQTT message got `sequence_conflict` for an old id without `meridel-resend`, and `sequence_gap` for a skipped number.

Not run: power loss, a restored database, a discard after a lost answer, and a Java program for 0.3.0 other than its command.
