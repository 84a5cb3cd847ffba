# Changing a running cluster

**Problem.** A user, a budget or an address changed only by copying a file to 320 hosts, which fails in a split. A server whose peer address
changed was ready and received nothing, because its peers opened their data connections to the old address.

**Choice.** One control record, `ConfigEntry`, sets a last-writer-wins register. The core stores strings, and the server interprets them. All options
were judged by reasoning; nothing here is on a critical path.

| Question | Rejected | Choice |
|---|---|---|
| Unit of a change | The whole users file: concurrent changes on two sides would lose one. | One key for each user's password, and one for its permissions, so that new permissions cannot revive a removed user |
| File against log | The log always wins: a removal from the file would silently do nothing. Writing the file: the service cannot write there. | A change records the hash of the user's file entry, and lapses when that is edited. A removal never lapses. |
| Addresses | A command: the server must restart with the new address anyway, and the two could disagree. | Each server publishes its own. A hello confirms it, and until then attempts choose between the log's and the file's, so that a cluster restored on new hosts still connects. |
| Budgets | Applying the register at each start, which would undo a later local change | A journal record notes the handled version. |
| Revocation | A CRL: it needs `ca.key`, and a file on each host. Serial numbers: a renewed certificate may keep the key. | The hash of the public key |

Refusing a budget above the disk first broke the default of 64 GiB on small disks. The default is now at most three quarters of the file system.

Left open: a server with an empty disk knows only its files until it has caught up, clients do not learn of revocations, and the roster
in the status keeps a moved server's old peer address.
