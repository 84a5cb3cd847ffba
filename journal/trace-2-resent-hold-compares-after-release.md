# trace-2: The outcome of a resent hold compares as after its release

**Found by** an independent tester of recorded histories, a model.

**How it shows.** An app's connection loses the acknowledgement of a hold. Another app receives the hold and releases it. The client resends the hold, and the token of its outcome is `AFTER` the release.

**Cause.** As in [ordering-3](ordering-3-tokens-across-a-gap.md), a token names one copy. The resend is stored at the end of a stream, and its outcome has that position.

**Not fixed.** The outcome would have to name the first copy. A server knows only each producer's highest number, so it would search its log, where that copy may be trimmed. A resent run can also have
its first copies in several batches, while an outcome has one position. A search of recent batches would cover the usual case. It was not built, so this is no proof.

**Test.** `NamedProducerScenarioTest.outcomeOfAResendPrecedesTheSuccessorOfItsFirstCopy`, an expected failure.
