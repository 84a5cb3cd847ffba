# K36: CONNECT is refused while a site flaps or merges

**Found by** the project's own records.

**How it showed.** One CONNECT of 920 got `catching_up` at the session's own server while another site flapped. A client from the other side is refused for a whole merge.

**Cause.** The first is not proven. A CONNECT had one barrier, whose target a cut can make unobtainable. In the second, the client's next message must follow messages that are in the backlog.

**Fix.** A CONNECT starts a new barrier each second, and a resumed session passes without a site that lags or merges if that has no later copy of it. The second part is open: admitting the client and holding its messages would deliver nothing sooner, and would need its last token from the other side.

**Cost.** None.

**Test.** `SessionQuorumScenarioTest.ownServerResumesASessionWhileAnotherSiteFlaps` guards the first part, which we have not reproduced. `ClientSessionScenarioTest.mergeAdmitsAClientFromTheOtherSide` is expected to fail.
