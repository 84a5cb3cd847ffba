# mqtt-12: a merge resumes a session that the other side has discarded

**Found by** an independent tester of MQTT, a model.

**How it showed.** A client started clean on the other side, published a hold, and resumed its old session during the merge. Its release came first.

**Cause.** A resumed session skipped the question to the merging sites.

**Fix.** Each merging site answers with the epoch of its own copy of the session, and a higher one refuses. Presence alone would also refuse a client that left that side just before the split, and everyone after the answering server's restart. It decides only where the site has no such session.

**Cost.** A round trip to each merging site. A resumed session is no longer admitted while the server is behind its own side.

**Test.** `ClientSessionScenarioTest.mergeRefusesASessionThatTheOtherSideHasDiscarded`. The reproduction on real processes passes.
