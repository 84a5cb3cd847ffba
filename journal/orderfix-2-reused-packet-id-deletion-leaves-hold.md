# orderfix-2: A resent deletion under a reused packet identifier deleted nothing

**Found by** an independent tester of the ordering fixes, a model. It is a regression from the fix of retained-4.

**How it showed.** After a restart of a Paho app, a retained deletion was lost with its connection and resent. It was acknowledged, and the hold stayed.

**Cause.** `RetainedReceipts` kept checksums of the last 16 messages, and a range of up to 32,768 older identifiers for ever. A resend in that range counted as having a first copy, and replaced nothing.

**Fix.** Every resend replaces its client's own values; see [orderfix-1](orderfix-1-resent-deletion-leaves-resent-hold.md). A session has short checksums of up to 256 messages. Receipts and ranges expire once
the client has sent 64 later messages and has kept sending new ones for a minute. A client that does so without getting one PUBACK has its resends taken for new, as in 0.2.0.

A connection also keeps the checksums of the last 4,096 receipts that became a range (`BurstChecksums`), and its last write stores them. In every write they would cost a busy publisher megabytes a second.

A clean session has no state, and Paho Python resends in one although MQTT 5, section 3.2.2.1.1, forbids that. Its retained messages now follow a record of their fingerprints, which every server keeps by client
identifier (`CleanReceipts`). A server that lacks a fingerprint has therefore delivered no successor of that message, so this needs no quorum and holds in a split. An unknown or forgotten client counts as
having first copies, so an eviction or an upgrade from 0.2.0 deletes no value.

**Cost.** 3 bytes for each receipt in each write of the session: 0.2 to 0.8 KB, where it was 0.1 KB, and up to 12 KB more in the last write after a burst. In a clean session with a client identifier, each
run with a retained message above QoS 0 waits for one more write to two disks. Those writes are pipelined. Such a message is refused at once, and no longer delayed, while its server has briefly lost all links.

**Open.** Another client's value V still stays after a resend that has no first copy, in the cases below. In each, the state and the packet equal those of a history in which the first copy is
stored and V follows it. There the resend must leave V, which 0.2.0 lost (retained-4). So one of the two histories goes wrong, and we keep V.

| Case | Can more state end it? |
|---|---|
| The same content under the same identifier as a message that has a receipt | No. No packet shows whether the client had that message's PUBACK, so the two histories are identical at every server. |
| A clean session without a client identifier | No. Nothing connects its two connections. |
| A clean session's identifier that is new, or was evicted | Only a table of all identifiers ever used, which 0.2.0 did not write. |
| A clean session whose server failed between the fingerprint and the message | A second record after the message would leave the same gap. |
| An identifier in the range of a larger burst, or of one that a crash ended | Yes, with 64 KiB more for each session, written as differences. We built the bounded form above. |

**Test.** In `QosOrderTest`, `resentDeletionUnderAReusedPacketIdDeletesAnotherClientsValue`, `resendsInTheRangeOfABurstAreToldFromNewMessages` and `resendsOfAKnownClientsCleanSessionAreToldFromNewMessages` fail without
the fixes. `RetainedResendTest.receiptsExpireOnlyWhileTheClientKeepsSending` has the expiry. `QosOrderTest.resentDeletionOfACleanSessionDeletesAnotherClientsValue`, with a new identifier, is expected to fail.
