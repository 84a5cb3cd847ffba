# restore-7: `roster replace` in a cut-off site of two never ended

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The command drained the old server, and still waited for a custodian after 110 s. Nothing was lost.

**Cause.** The check for two custodians counted the new server. A drain hands custody only to roster members, and the addition is stored after the drain.

**Fix.** While a drain is unfinished, the command is refused unless two remaining members, or all if fewer remain, are linked or in the view.
The refusal names `roster add` and `roster retire`, which work in that split.

**Cost.** The replacement takes two commands there, and no longer waits for the heal. If the split begins during the drain, the refusal leaves the server draining, as that of `roster retire` does.

**Test.** `DiskRemovalScenarioTest.replacementInACutOffSiteOfTwoIsRefusedUntilTheNewServerIsAdded`, which times out without the fix.
