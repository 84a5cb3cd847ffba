# app-3: One failed server blocked the sessions of a retired server

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** An MQTT session that was last at a retired server got 0x88 while any other server of that site was down. The refusal named the retired server.

**Cause.** Without its owner, a quorum is all witnesses. Only the owner changes its witnesses, so that lasted until the client's next connection.

**Fix.** After a retirement, one witness becomes the successor, and its own quorum replaces the retired server's (`QuorumSuccession`). After its first record both quorums
must confirm. Its second record follows once they have confirmed the first. So each round of the old quorum either precedes the second record, or sees the first and
asks the new quorum too. Of two concurrent successors one sees the other for the same reason, and both then count. A refusal names a server that is not retired.

Claiming each session instead would raise its epoch, and could override a client's Clean Start on another side of a split.

**What remains.** If a witness failed together with the owner, retiring only the owner does not release the session. The last confirmed write can be on those two
disks alone, and the witness can return with the QoS 2 message that it records, which the client would have resent under another id. That wait is part of
[K26](K26-waits-without-outcome.md). The manual had named the wrong server to retire.

**Cost.** Two records for each retired server that has sessions, which every checkpoint keeps.

**Test.** The four tests of retirements in `SessionQuorumScenarioTest` fail without the fix.
