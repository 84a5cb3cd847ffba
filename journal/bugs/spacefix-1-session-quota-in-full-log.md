# spacefix-1, spacefix-2: A session was given up far below its quota

**Found by** an independent tester of the fixes for full logs, a model. Both are older than those fixes.

**How it showed.** The budget went from 32 GiB to 256 MiB, and all servers gave up an offline MQTT session with 12 MB, although the new quota was 32 MiB (spacefix-1). That needs a scan that is slower than the steps of the budget:
it was 2 of 2 runs on starved cores, and none of 6 on free ones. In a merge of two logs that held messages had filled, a session with 4 MB was given up at 1 MiB (spacefix-2).

**Cause.** Spill files of sessions may grow by only one segment in a full log, since a merge needs its reserve. The steps of a falling budget make a log full for a while.

**Fix.** That limit does not apply while the budget is above its target.

**spacefix-2** is fixed by [reserving the quota](../session-quota-reserve.md).

**Cost.** A log that cannot reach its lowered budget can give an eighth of it to sessions, also during a merge.

**Test.** None. Five versions of a process test with slow syncs did not fail reliably without the fix, and the simulator has no session pins.
