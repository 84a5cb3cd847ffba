# K7: connected, reading subscribers were trimmed

## Symptom

Found by the project's own records. They ended with `cursor_trimmed` in overload, when they were very slow, and after a slow disk read.

## Cause

Protection needed a minimum rate, and a wait for the server's disk counted against it. It also rested on the position of the subscriber's reader. That
reader runs megabytes ahead, and is closed and reopened at the subscriber's cursor when a queue is full.

## Fix

The floor passes no subscriber that has made progress in the last 30 s or waits for a read. The minimum rate is gone.

- A subscriber that is behind holds a lease on its cursor (`CursorLease`, `CursorLeases`). Live subscribers hold none.
- The Java client reports progress each second while its window is over half full, since one frame can take a slow listener minutes.
- `ReaderPin` counts the unread history as pinned. A first attempt only stopped the floor. The log then ran out of free space without reaching its limit, and
  sends that were already in a stream got no outcome.
- A filtered durable subscription takes no part, since its spill files keep less.

### Persistent MQTT sessions

Such a session delivered only after its server had caught up with a witness. With the lease, sends at other servers filled the log, the session stopped, and after 30 s it was trimmed all the same.

- A message to the client needs only the witness's answer: the witness then has it before any claim that follows its receipt. Delivering that answer only ends a superseded connection sooner. So while the log takes
  no records or backlog waits for a subscriber, these confirmations skip it (`SessionLease.confirmDeliveries`). Writes and acknowledgements never do.
- In a full log the lease yields to the session's spill files for as long as those are within their quota, so a narrow filter stops no server.
- A pin whose client is reading it is not given up for the quota. The scan stops, which pins the log, until the client has reached the history. The lease then replaces the pin.

**Open:** a QoS 2 message needs a write of the session, and that needs a server that has caught up. The same holds for a CONNECT, a SUBSCRIBE and a PUBLISH. Such a session still has only its quota.
Keeping it needs a refusal at every server for one client; [K8](K8-second-copy.md#mqtt-sessions) has that attempt.

## Cost

A finite log must end a reader that is slower than the sends, or slow them, and promise P9 asks for the second. So a slow subscriber now fills its server's log, as a durable
subscription does, and any user who may subscribe can do that. That server's other subscribers are then late, and in a cluster of three all sends slow down. An app that
stops has this effect for at most 30 s, in place of 0.5 to 4 s, and only if the log turns over in that time.

An independent reviewer, a model, showed that this reaches other servers too, and that the changed tests hid it. With logs of 2 MiB that turn over in 2 s, a subscriber that
read nothing had 149 of 720 sends refused, at all five servers, and one read of 5 s delayed messages between two others. 0.2.0 did neither. The stopped server's backlog is custody
at the others, and fills them. A shorter timeout would reduce the first case and trim more slow readers; it was not tried. These costs are open, with the expected failures
`subscriberThatHasJustStalledBlocksNoSend` and `slowReadDelaysNoMessageToOtherServers`. The server's other clients now [move](../nothing-waits-for-the-slowest.md#clients-that-move).

## Tests

`SlowReaderTest` has native and MQTT subscribers on real processes, and its `qos2SessionThatOtherServersOutrunMissesNothing` is expected to fail.
`persistentSessionThatOtherServersOutrunMissesNothing` and `sessionThatReadsItsSpillFilesKeepsThemBeyondTheQuota` fail without the fix for sessions. The first now lets the reader speed up before the last sends, since
three logs cannot hold twice their budget for a slow reader. `HistoryScenarioTest.subscriberThatReadsVerySlowlyIsNotTrimmed`,
`slowSubscriberMakesItsServerRefuseAndDelaysNoOtherServer` and `pauseIsSafeUntilStallTimeoutEvenIfLiveTrafficTurnsLogOver`, and
`ReclaimScenarioTest.slowReadDuringSeveralTurnoversTrimsNoSubscriber`. The last three replace tests that demanded the trim. The subscriber of
`RetentionScenarioTest.stalledSubscriberIsCutOffAndBlocksNoSend` read a message a second, and now reads none.
