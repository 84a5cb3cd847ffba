# crew-1: A named MQTT producer that had changed sites was held, with no remedy

**Found by** an independent tester of the clients, a model.

**How it showed.** A desk published at one site, and later a new message at another. That was held while the first site was cut off, or had two servers down. 0.2.0 delivered it.

**Cause.** The second fix of [ordering-1](ordering-1-outbox-overtakes-cause.md) makes a possible resend without a token follow its previous site. MQTT had no way to give that token.

**Fix.** The user property `first-token` gives it, and `examples/crew.py` sends its `--after` there. An `after` alone does not count: apps of 0.2.0 put one cause there, not
all that their server had delivered, so their resends would overtake a hold again.

**No fix without a token.** Two servers of the previous site are down. In one execution the message is new. In the other those two stored a hold and the message's first copy just before they
failed. The rest of the cluster gets the same bytes in both, so delivery, which P6 demands in the first, breaks P3 in the second. The same holds for a site behind a cut. Order was preferred.

**Test.** `MqttPublishTest.firstTokenIsADependencyAndMakesThePastKnown`. `ResendScenarioTest.undeclaredNewMessageIsNotHeldWhileTwoServersOfItsPreviousSiteAreDown` is an expected failure.
