# admin-2: After a restore, MQTT sessions waited for servers that no longer exist

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** Two servers were replaced after the backup and removed from the cluster file. After the restore, persistent sessions were refused for good.

**Cause.** The restored log lacks their retirement, and a quorum exempted only retired servers.

**Fix.** All members answer in place of a server that is neither a member nor retired. The first version simply left it out, but a new server's record can precede its addition.

**Cost.** Such a session moves only while all servers are reachable.

**Test.** `WitnessSetsTest`.
