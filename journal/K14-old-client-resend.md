# K14: A resend by a client of 0.1.0 can be delivered twice

**Found by** the project's own records.

**How it shows.** A newer client has stored a named message. A client of 0.1.0 resends it at a server that has none of that name's digests, and both copies are delivered.

**Cause.** That client does not say that its producer is named, and computes the ids of its messages itself.

**No fix.** Across a cut the server cannot tell it from an unnamed producer; see [operator-5](operator-5-resend-after-upgrade.md) and the options in [producer-digests](producer-digests.md). Refusing all such clients would stop programs that work.

**Test.** `NamedProducerScenarioTest.undigestedResendOfAnUnreachableMessageIsDeliveredOnce`, an expected failure.
