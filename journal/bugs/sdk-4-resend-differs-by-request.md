# sdk-4: An MQTT resend was delivered twice or refused, if only one copy asked for the properties

**Found by** an independent tester of the clients, a model.

**How it showed.** One PUBLISH with `producer` and `sequence` was sent on two connections, of which one had `from`. In one order it was delivered twice, and in the other it got `sequence_conflict`.

**Cause.** The two properties remain headers only if the client has not asked, and the digest covers the headers.

**Fix.** Before it publishes a number that may be in use, the server looks up the digest of the packet's other form. If that is delivered, it publishes that form, which delivery removes.

**Rejected.** One digest for both forms would give one id to two contents, and would not match the digests that 0.2.0 has stored. One set of headers would break either apps that read their own properties or those digests.

**Open.** If the server has not delivered the first copy, as across a split, both forms are stored and delivered.

**Cost.** A message with `producer` on its PUBLISH has its headers encoded twice. One digest and one query are added for each change of the name, and for each repeated number.

**Test.** `ProducerNumberingTest.resendIsDeliveredOnceIfOnlyOneCopyRequestsTheProperties` fails without the fix. `resendAcrossASplitIsDeliveredOnceIfOnlyOneCopyRequestsTheProperties` is expected to fail.
