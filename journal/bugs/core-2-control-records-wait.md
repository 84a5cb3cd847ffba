# core-2: A server published no control record until a heal

**Found by** an independent tester of the core, a model.

**How it showed.** After the fault of [core-1](core-1-release-overtakes-acknowledged-hold.md), joins and budget changes at that server waited for the custodians.

**Cause.** Each control record follows the previous one, which was unreachable, and is never held.

**Fix.** A control record completes only when its server has received it, however long that takes.

**Test.** `UnreceivedAcknowledgementScenarioTest.theServerPublishesFurtherControlRecords`.
