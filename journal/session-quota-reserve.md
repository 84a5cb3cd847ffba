# The sessions' quota is reserved

**Problem.** The spill files of persistent MQTT sessions have a quota of an eighth of the budget, but could grow by only one segment in a full log, since a merge must pass through the reserve. So a session with 6 MiB of its 8
ended with `cursor_trimmed` in a merge of two full sides of 64 MiB (spacefix-2). The quota was promised, and nothing kept its space free.

These were compared by reasoning.

| Option | Verdict |
|---|---|
| Let the spill files take the reserve | The quota is as large as the whole reserve, so an abandoned session would deadlock the merge. |
| Refer to batches in custody in place of copying them | It saves the matches of the server's own side. Those of the other side still need new space. |
| Reserve only while a session is offline | A client can leave after the log has filled. |
| **Lower the limit for sends by the unused quota, while any persistent session exists** | Chosen. |

The reservation grows only into free space. Otherwise the first session that a full server learns of would put it an eighth above its limit, where it can write no session record. Until then the old rule applies to the rest.

**Cost.** With persistent MQTT sessions, custody can take 75% of a large budget where it took 87%. History, and the cluster without such sessions, lose nothing.

**Test.** `MixedFullLogTest.offlineSessionBelowItsQuotaKeepsItsMessagesThroughTheMergeOfFullSides` gets a DISCONNECT without the change.

## Open

A server that restarts in the middle of such a merge derives the reservation from its free space, of which the backlog has taken a part. It can then give a session up that the other servers keep.
