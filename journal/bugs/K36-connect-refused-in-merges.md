# K36: CONNECT is refused while a site flaps or merges

**Found by** the project's own records.

**How it showed.** One CONNECT of 920 got `catching_up` at the session's own server while another site flapped. A client from the other side is refused for a whole merge.

**Cause.** The first is not proven. A CONNECT had one barrier, whose target a cut can make unobtainable. In the second, the client's next message must follow messages that are in the backlog.

**Fix.** A CONNECT starts a new barrier each second, and a resumed session passes without a site that lags or merges if that has no later copy of it.

**Open: a client from the other side.** Its past is in the backlog, and it carries no token, so that past may be all that the other side had delivered. Until this server has the same, it can deliver none of the client's messages (P3), and
can send it nothing: a retained value here may be a hold whose release the client has seen. A resumed session's state is in that backlog too, so even Session Present is unknown. CONNACK would therefore start a connection on which nothing
moves, in place of a refusal on which the client tries a server of its own side.

**Open: two parts of one site.** The question whether a client was on the other side goes to a site, and the barrier leaves out streams by their site. Both would have to work by parts of a view. That is possible, and was not tried.

**Cost.** None.

**Test.** `SessionQuorumScenarioTest.ownServerResumesASessionWhileAnotherSiteFlaps` guards the first part, which we have not reproduced. `ClientSessionScenarioTest.mergeAdmitsAClientFromTheOtherSide` is expected to fail.
