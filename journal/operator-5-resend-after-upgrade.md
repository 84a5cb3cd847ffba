# operator-5: After the upgrade a resend was delivered twice

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** An upgraded app resent messages that 0.1.0 had stored, and that were held or behind a cut. Every server delivered both copies.

**Cause.** A resend kept the id without a digest only up to the number that its server had delivered.

**Fix.** The server reads the name's held batches, and an equal resend takes the id of its copy. Going by the number alone would lose other content, since `getLastSequence` omits held messages.

**No fix across a cut.** An upgraded app sends number 1, a possible resend, at isolated site B. Site A has no copy, an equal one from 0.1.0, an equal one with a digest, or other content
from 0.1.0. B is the same in all four. The first case makes P10 demand delivery now, under some id. Only the id without a digest is right in the second. It gives a duplicate in the third, and
loses an acknowledged message in the fourth. Comparing contents at the heal fails too: the sides have delivered different ids by then, and A's servers may have released the body.

That proof does not cover an app that has moved from A, which may be made to wait. At the heal B gets A's copy as backlog, and could compare the contents. The held copy would have to
wait for a record of that verdict, and data of 0.1.0 does not say at which site a name last was. This was not built. Going by the number instead would lose other content. In the reproduction on real processes the held messages now have no duplicate, and the 10 across the cut still have. The upgrade asks for a heal before the apps move.

**Cost.** Those batches are read once for each connection.

**Test.** `NamedProducerScenarioTest.resendOf*UndigestedMessage*`, of which one is an expected failure.
