# namefix-1: A skipped number was acknowledged and never delivered (partly open)

**Found by** an independent tester of the MQTT fixes, a model.

**How it showed.** With one of three servers down, a named MQTT producer sent 1, 2, 4, 3, 5 on one connection. All were acknowledged, and 3, 4 and 5 were undelivered 20 s after the server's return.

**Cause.** The attempt at [sdk-3](sdk-3-resend-omits-stored-number.md) removed the refusal of a gap within a connection. So 4 was held for 3, and 3 depended on 4 as the session's previous message.

**Fix.** That attempt is undone.

**Cost.** sdk-3 is open again.

**Open.** The same cycle forms if the skipped number is the first of its connection, as when a stock client resends it after the DISCONNECT. It did so before that attempt too. No fix was tried, for lack of time. A lower number would have to omit the held one from its dependencies.

**Test.** `ProducerNumberingTest.skippedNumberIsRefusedWhileAServerIsAbsent` fails without the fix. `missingNumberIsDeliveredBehindAResendThatWasHeldForIt` is an expected failure.
