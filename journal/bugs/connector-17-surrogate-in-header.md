# connector-17: A header was altered silently

**Found by** an independent tester of the clients and connectors, a model, from a lead in the records.

**How it showed.** An unpaired surrogate in a header was stored as `?`.

**Cause.** `String.getBytes` replaces it.

**Fix.** Such a header is `invalid_message`. A producer's name had the same mistake, which could give two names one id.

**Test.** `PublishingTest.anUnpairedSurrogateIsRejectedInHeadersAndProducerNames`.
