# core-4: An unnamed id could look like a named one

**Found by** an independent tester of the core, a model, from a lead in the records.

**How it showed.** With a random id that has the tag of named ids, as 1 in 16.7 million has, a resend was delivered twice.

**Cause.** Its delivery raised a name's mark, so the next connection got digests and new ids.

**Fix.** Generated ids avoid the tag, also after their binding to a user. A server computes no digests for an older client's id with the tag.

**Test.** `ProducerIdTest`.
