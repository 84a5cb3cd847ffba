# orderfix-1: A resent deletion left the resent hold

**Found by** an independent tester of the ordering fixes, a model. It is partly a regression from the fix of retained-4.

**How it showed.** A client resent a retained QoS 1 hold and its deletion, and the hold stayed. That took two connections, or a deletion at QoS 2. In a clean session one resent deletion was enough.

**Cause.** The hold's second copy has a new id, and each connection is a new producer, so the deletion's token does not cover it. A QoS 2 deletion is not stored again at all.

**First attempt.** A resend joined the tokens of the client's own values. A token covers its causal past, so it had to end before the first value of another client, and the hold behind that stayed.

**Fix.** A resend's context has a second frontier, in which it replaces only the values of its client (`ReplacementRule`). That frontier is fixed at the grant, so a late copy replaces nothing of a later connection.

A QoS 1 resend whose receipt precedes an unreleased retained QoS 2 message is stored without its retain marker (`DemotedResends`). It is not dropped, since it could be an equal new message. The client's
PUBREL shows that, and the message is then stored again with the marker. So it is after 5 s in which the client has neither resent nor released the QoS 2 message.

**Cost.** A flag in the batch trailer, which older data lacks. The demoted resends of a connection take up to 128 KiB, and further ones stay retained, as in 0.2.0. An equal new message stays without its marker if
the connection ends again between its PUBACK and that PUBREL. As in 0.2.0, a resend replaces the client's own later QoS 0 value.

**Test.** In `QosOrderTest`, `resentQos2DeletionDeletesTheResentQos1Hold`, `resentDeletionDeletesTheSecondCopyOfItsHoldBesideAnotherClientsValue` and
`resentDeletionOfACleanSessionDeletesTheClientsOwnHold` fail without the fix. `RetainedResendTest` has the equal new message.
