# operator-5: After the upgrade a resend was delivered twice

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** An upgraded app resent messages that 0.1.0 had stored, and that were held or behind a cut. Every server delivered both copies.

**Cause.** A resend kept the id without a digest only up to the number that its server had delivered.

**Fix.** The server reads the name's held batches, and an equal resend takes the id of its copy. Going by the number alone would lose other content, since `getLastSequence` omits held messages.

**No fix across a cut.** An upgraded app sends number 1, a possible resend, at isolated site B. Site A has no copy, an equal one from 0.1.0, an equal one with a digest, or other content
from 0.1.0. B is the same in all four. The first case makes P10 demand delivery now, under some id. Only the id without a digest is right in the second. It gives a duplicate in the third, and
loses an acknowledged message in the fourth. Comparing contents at the heal fails too: the sides have delivered different ids by then, and A's servers may have released the body.

An app that has moved from A may be made to wait, but B cannot tell it from one that stayed. The marks of 0.1.0 do not say at which site a name last was, and its last message may be trimmed.
A name whose last message is from B can also have moved to A and back. The wait was built: B answered `catching_up` to a possible resend beyond a name's undigested messages while
two servers were absent. The moved app's message was then delivered once. An app that had stayed could store nothing until the heal, against P10, and two stopped servers would stop every upgraded app.
That is worse than a duplicate that the upgrade steps avoid, so it was left out. Storing the resend as held has the same cost for its delivery.

In the reproduction on real processes the held messages now have no duplicate, and the 10 across the cut still have. The upgrade asks for a heal before the apps move.

**Cost.** Those batches are read once for each connection.

**Test.** `NamedProducerScenarioTest.resendOf*UndigestedMessage*`, of which one is an expected failure.
