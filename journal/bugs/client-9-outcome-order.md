# client-9: A refusal overtook earlier outcomes

**Found by** an independent tester of the client, a model.

**How it showed.** With pipelined sends into a full log, thousands of outcomes came after that of a later message.

**Cause.** A server refuses at once, and the client reported that while earlier runs were in flight. So did `close`.

**Fix.** A refusal waits until every earlier run has reported an outcome. `resumePublishing()` has no effect meanwhile, or an app could continue behind refused messages that it has not heard of.

**Cost.** A refusal can take as long as the publish timeout of an earlier message.

**Test.** `PublishingTest`: `reportsARefusalAfterTheOutcomesThatItOvertakes`, `closeReportsOutcomesInOrder`. The first, and the test of overload, had asserted the old order.
