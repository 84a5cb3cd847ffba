# An independent check of the promises

## Problem

The simulator, its checker and the server were written with one understanding of tokens and disks, so a shared mistake
would pass every test. `meridel-audit` was written from the requirements, the manual and the client's Javadoc alone.

## Design

| Question | Rejected | Chosen |
|---|---|---|
| Source of causality | Tokens, which are under test. Vector clocks in payloads need each publisher to be one chain, which an MQTT client without resends is not, and a filtered subscriber sees too few of them. | A send names a prefix of a recorded subscription, and the checker computes the closure. |
| Record size, with 50 MB for 30 minutes | One event for each delivery: about 65 million | A fixed number of bursts a second, with run-length encoding: 747 KB for 50 s at 900 msg/s |
| Rewinds | Watching a live subscriber, whose cursor hides them | A final replay of each log, and `deliveredCount` |
| Fault times | Exact intervals | Two graphs: surely healthy, for time limits, and possibly connected, for safety |

## Faults found

| Fault | Found by |
|---|---|
| A server started on a copied directory never synced the copied files. Power loss 2 minutes later left an empty manifest. | A restored backup, followed by power loss |
| After a 120 s split that filled 64 MiB budgets, four servers had their reserve pinned, and no common view formed in 600 s. | `bin/audit-local --minutes 8 --rate 300 --log-budget 64MiB --cut-seconds 160 --faults split wipe` |
| A reconnecting subscription repeated the previous view and its change. | `VIEWS`, after power loss |
| zstd-jni unpacks itself at first use, so a temporary directory that filled after the start stopped the server. | Reading, then a test |
| Client sockets could use all file descriptors, and the log's next `open` stopped the server. | The same |
| Epoll reads to the end of a half-closed socket while reading is paused, which dropped 20 of 20 QoS 0 messages sent before CONNACK. | The same |
| Two concurrent syncs of one descriptor share one error report. Secret files had no directory sync. | Reading |
| No TLS `close_notify`; No Local with two producer names; old messages for a filter added late; lenient property checks | Raw MQTT packets and `mosquitto_pub` |

## Wrong guesses

- The first fault log began a kill before `meridel dev kill` had started its JVM, which gave 2,224 false P1 violations on a
  busy machine. The time of each command is now logged as `unknown`.
- Callback times cannot tell deliveries after a wipe from earlier ones: a starved recorder had 70 s of them queued. The first
  message that was *sent* after the wipe can.
- A message can be unrecovered in two views, because a resend is a second copy. The check compares equal tokens only.
- Session Present 1 does not prove that an MQTT session survived. An earlier CONNECT whose CONNACK timed out may have created it.
- A torn segment seemed able to pass as a spare, since only 1 MiB of a spare is searched. Recovery scans all of a sealed
  segment's successor, so it cannot.
