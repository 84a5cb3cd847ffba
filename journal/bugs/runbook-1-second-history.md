# runbook-1: servers with an old cluster file founded a second history

## Symptom

Found by an independent tester of the operator's tools, a model. In a restore, the two original servers started first, with a file that lacked the two
added ones. They founded a cluster, and reported 1,000 messages as stable that the others never got.

## Cause

An empty log founds a cluster when all servers of its file are connected. With an old file, that looks exactly like the first start.

## Fix

Only state outside the data directory can tell the two apart. A server records the names that its file lacks beside that directory, and founds nothing
while the file still lacks one. A machine that has lost this too needs a new file anyway, and the runbook says to use the newest. A server that has
met one with history no longer founds a cluster either.

Requiring `--bootstrap` for every founding was rejected, since it breaks each documented first start.

## Cost

The file `<dataDir>.added-servers`. If it cannot be written or is lost with the disk, an old cluster file still founds a second history.

## Tests

`EmptyDiskScenarioTest.serversWithAnOutdatedClusterFileFoundNoCluster` and
`ClusterConfigTest.fileIsOutdatedWhileItLacksAServerThatAnEarlierDataDirectoryKnew`
