# K14: A resend by a client of 0.1.0 can be delivered twice

**Found by** the project's own records.

**How it shows.** A newer client has stored a named message. A client of 0.1.0 resends it at a server that has none of that name's digests, and both copies are delivered.

**Cause.** That client does not say that its producer is named, and computes the ids of its messages itself.

**No fix.** Such a client sends number 1 at an isolated site. In one execution it is new, and P10 demands delivery under the id that the client has computed. In the other the other side
has delivered it under a digest. The site gets the same bytes in both, so the message has two ids in the second; see [operator-5](operator-5-resend-after-upgrade.md) and the options in [producer-digests](../producer-digests.md). Refusing all such clients would stop programs that work.

**Test.** `NamedProducerScenarioTest.undigestedResendOfAnUnreachableMessageIsDeliveredOnce`, an expected failure.
