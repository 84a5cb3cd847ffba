# orderfix-2: A resent deletion under a reused packet identifier deleted nothing

**Found by** an independent tester of the ordering fixes, a model. It is a regression from the fix of retained-4.

**How it showed.** After a restart of a Paho app, a retained deletion was lost with its connection and resent. It was acknowledged, and the hold stayed.

**Cause.** `RetainedReceipts` kept checksums of the last 16 messages, and a range of up to 32,768 older identifiers for ever. A resend in that range counted as having a first copy, and replaced nothing.

**Fix.** Every resend replaces its client's own values; see [orderfix-1](orderfix-1-resent-deletion-leaves-resent-hold.md). A session has short checksums of up to 256 messages. Receipts and ranges expire once
the client has sent 64 later messages and has kept sending new ones for a minute. A client that does so without getting one PUBACK has its resends taken for new, as in 0.2.0.

A connection also keeps the checksums of the last 4,096 receipts that became a range (`BurstChecksums`), and its last write stores them. In every write they would cost a busy publisher megabytes a second.

**Failed attempt for clean sessions.** Their retained messages followed a record of their fingerprints, which every server kept by client identifier. A server that lacked a fingerprint had delivered no successor
of that message, so no quorum was needed. That ended the case for a known identifier whose connection dropped. It was undone, since it [lost later values](receiptfix-2-late-value-replaces-later-value.md),
[crashed the servers](receiptfix-1-negative-fingerprint.md), [refused sends in short link losses](receiptfix-4-short-link-loss.md), and [did not help after a crash](receiptfix-3-crash-leaves-value.md).

**Cost.** 3 bytes for each receipt in each write of the session: 0.2 to 0.8 KB, where it was 0.1 KB, and up to 12 KB more in the last write after a burst.

**Open.** Another client's value V still stays after a resend that has no first copy, in three cases. In each, the session's state and the packet equal those of a history in which the first copy is
stored and V follows it. There the resend must leave V, which 0.2.0 lost (retained-4). So one of the two histories goes wrong, and we keep V.

| Case | Can more state end it? |
|---|---|
| The same content under the same identifier as a message that has a receipt | No. No packet shows whether the client had that message's PUBACK, so the two histories are identical at every server. |
| A clean session. MQTT 5, section 3.2.2.1.1, forbids this resend, which Paho Python makes. | Only in part, and only for a client with an identifier; see the attempt above. |
| An identifier in the range of a burst of over 4,352 messages, or of one that a crash ended | Yes, with 64 KiB more for each session, written as differences. We built the bounded form above. |

**Test.** `QosOrderTest.resentDeletionUnderAReusedPacketIdDeletesAnotherClientsValue` and `resendsInTheRangeOfABurstAreToldFromNewMessages` fail without the fixes, and `RetainedResendTest.receiptsExpireOnlyWhileTheClientKeepsSending` has the expiry.
`QosOrderTest.resentDeletionOfACleanSessionDeletesAnotherClientsValue` is expected to fail.
