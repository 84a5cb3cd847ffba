# lastfix-1: A server that had just resumed created a durable name again (partly fixed)

**Found by** an independent tester of the last fixes, a model.

**How it showed.** An app created a subscription at `latest` while another server was paused, and restarted at that server as soon as it resumed. It got its 100 acknowledged messages again and 1,000 older ones, there and at its next attachment elsewhere, in 4 of 4 rounds.

**Cause.** The resumed server had not delivered the creation's record, and its stale start moved every copy back.

**Fix.** That of [creationfix-1](creationfix-1-abandoned-creation-rewinds.md): the new start is unconfirmed while the server catches up, and yields to the existing one. No copy moved back in 8 rounds within one site. With the paused server in a second site, all still did in 1 of 4 rounds, which 0.2.0 did not do. That is a cost of the fix of backlogfix-4, which was a silent loss.

**Still open.** In one of those rounds the attachment at the resumed server repeated the 100 messages, as every round does in 0.2.0. We did not trace it. By the code, such a server can lack a link to the other copies, as in [K18](K18-repeats-after-move.md).
One that stays alone for half a second, or behind for 3 s, still confirms its own start, like a side of a split. The tester also saw such a server attach to a copy whose deletion it had not delivered, and end with `NOT_FOUND` (lastfix-3). No fix was tried for these.

**Cost.** That of creationfix-1.

**Test.** The two `DurableStartScenarioTest.serverThatHasJustResumed*` are expected to fail. That of lastfix-1 delays the server's links, since a pause alone passes in the simulator.
