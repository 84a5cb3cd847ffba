# operator-5: After the upgrade a resend was delivered twice

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** An upgraded app resent messages that 0.1.0 had stored, and that were held or behind a cut. Every server delivered both copies.

**Cause.** A resend kept the id without a digest only up to the number that its server had delivered.

**Fix.** The server reads the name's held batches, and an equal resend takes the id of its copy. Going by the number alone would lose other content, since `getLastSequence` omits held messages.

**Still open.** Nobody can tell which id an unreachable copy has. Comparing numbers at delivery drops different content, depending on the order, and a server may have released the body that a digest needs. In the reproduction on real processes the held messages now have no duplicate, and the 10 across the cut still have. The upgrade asks for a heal before the apps move.

**Cost.** Those batches are read once for each connection.

**Test.** `NamedProducerScenarioTest.resendOf*UndigestedMessage*`, of which one is an expected failure.
