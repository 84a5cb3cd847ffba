# admin-2: After a restore, MQTT sessions waited for servers that no longer exist

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** Two servers were replaced after the backup and removed from the cluster file. After the restore, persistent sessions were refused for good.

**Cause.** The restored log lacks their retirement, and a quorum exempted only retired servers.

**Fix.** A quorum needs no server outside the roster.

**Cost.** None.

**Test.** `WitnessSetsTest`.
