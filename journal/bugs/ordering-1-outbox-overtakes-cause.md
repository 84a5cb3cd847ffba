# ordering-1: An outbox's resend delivered a release before its hold

**Found by** an independent tester of ordering, a model.

**How it showed.** A restarted named producer resent a release in a split, across the cut and at the server that held the first copy. Both times that site delivered it before the hold.

**Cause.** The new process had no token, and the manual did not ask an outbox to keep one.

**Fix.** `captureToken` and `meridel token` give the past of a message, which the outbox passes with every transmission. Without one, a possible resend depends on the held copies of its numbers. It leaves out a copy behind a number that is not here, because that copy may be waiting for this very run.

**Second fix.** Servers record the site of each name's last message. A possible resend without a token follows that site, behind a
[site barrier](ordering-8-failover-overtakes-cause.md) if it is unreachable. This covers MQTT and 0.2.0 too. A name without a message follows all sites if its app declares resends.

**No fix for an app that looks as if it stayed.** A name's message 1 is from site B, which is now isolated. A new process there resends 2 without a token. In one execution its
predecessor crashed in B before it transmitted 2, so P10 demands delivery. In the other it moved to A, stored 2 after a hold, and crashed, so P3 forbids delivery. The outbox and
all servers of B are the same in both. Only a token in the outbox separates them.
Site A cannot help, since nothing that it does reaches B or the outbox.

Holding every declared resend without a token was built. It passed `outboxWithoutTokensWaitsAfterItsReturnFromTheOtherSide`, and failed `outboxWithoutTokensIsNotHeldInItsOwnIsolatedSite`.
An outbox that follows the manual of 0.2.0 would be held after any restart while any site is cut off, and the bug takes two crossings of a split as well. So it was left out. A refusal stops the same apps.

The same pair exists for a name's first message. If the app declares it a possible resend, order was preferred, since it has never had a message in this site. Without a
declaration it is delivered, or no named MQTT client could start in an isolated site.
Recording a name's site when it connects would free the declared resend in its own site. It would also free one whose first process connected there, failed over and stored it elsewhere, so it was not built.

**Cost.** A named producer without tokens or declared numbers takes a query round for each connection. It is held if it has changed its site and the old one is unreachable. Each name has one more mark.
An outbox needs one round trip before it writes. The first possible resend of a split reads the headers of the held batches.

**Test.** `CrossSiteFailoverTest` and `ResendScenarioTest.outbox*`, of which one is an expected failure. So is `firstMessageOfAnOutboxWithoutTokensIsNotHeldInItsOwnIsolatedSite`.
