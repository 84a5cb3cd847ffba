# coverage-1: The last holder of a session was audited just after another's disk was replaced

**Found by** a run of `AbsentSessionTest.lastHolderIsAwaitedAndNotAuditedUntilItsClientHasCaughtUp` on fast cores.

**How it showed.** A server was killed and started on an empty disk within half a second. 3 s later, the only server with an MQTT session's messages reported that its disk could go.

**Cause.** A server's answer that it has those messages counted for 5 s, unless it was disconnected. So quick a restart leaves its link live, and the answer outlasted its disk.

**Fix.** An answer also ends when its server leaves or joins the view. A server with an empty disk does both.

**Cost.** After such a change of the view, the audit can take up to a second longer. The answer of a server that was already outside the view still counts for up to 5 s after its restart.

**Test.** That test is unchanged. It fails without the fix only if the restart is quick enough, as in one of the runs so far.
