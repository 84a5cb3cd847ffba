# Roster changes without a majority

**Problem.** Each side of a split may add and retire servers. Stability must stay true, and a retirement must not strand the
only two copies of a message.

**Where the commands run.** A command-line tool that talks to each server in turn was the simple option. It cannot run in the
simulator, and needs the client address of every server. The commands are state machines in the core instead, and the tool polls one server.

**Which roster a stability report speaks for.** "The reporter's roster" was the first guess and is false: a server added
after a message became stable does not have it yet. "The cluster file's servers" is true but would never count an added
server. The rule that the simulator checks: the servers of the cluster file, plus each server whose addition one of the required
servers had delivered before the message, less those whose retirement any server has delivered. It holds because a report
counts only with an equal roster digest.

**Retiring an unreachable server.** The unreachable side's messages are unknown by definition, so the check counts servers, not
messages: two that are unreachable, catching up or retired without a drain could be a custodian pair. Counting an undrained
retirement forever would make `--force` a habit. A record ends it once the retirement is stable and nothing known is missing.

**Draining.** Reporting "not ready" would have moved most roles with no new field, but other servers could not have told a
draining server from a restarting one, and it would have counted as a risk above. Pings carry a `leaving` flag. A leaving
leader resigns, since followers never stand against a live leader. A drain outlasts restarts, so that a machine that reboots
before its removal takes no new custody.

**What the simulator found.** Both were servers that run before their `roster add`. Such a server lists itself, led a cell
of its own and joined views, whose members then showed an id in place of its name (3 of the first 68 seeds). Its cell is now
ignored until its addition is delivered. It also took sends into a stream that no member had a link to fetch (1 of 1,000
seeds). Pings now say whether the sender lists the receiver, and only such a peer counts as a second server.

**One name in two sites.** A report that names a whole site is expanded with the receiver's roster. Two sides that added the same
name to different sites had equal digests of ids, so each site's report could count for a server that neither had. Reports now
carry a digest of ids and sites. The digest of ids remains, because it is compared with those of views.

## A cursor that no server could resume

In 2 of 100,000 seeds, two servers that were retired together had delivered an unacknowledged batch that was sealed after their hand-over, each with
the other as its second copy. It vanished with them, and a subscriber waited for its cursor for ever. A second hand-over would have the same race. A
leaving server now counts only the copies of servers that remain.

## A custodian with no name

One of 100,000 seeds acknowledged a message with an id in place of a custodian's name: the sequencer knew a new server that the accepting
server did not. The sequencer now sends the names.

## Rolling restarts under load

In `bin/fault-runs rolling` with 6 servers at 2,000 msg/s on 16 cores, p99 was 245 ms and the maximum 423 ms. Beside heavy other work
they were 423 and 1,036 ms.
