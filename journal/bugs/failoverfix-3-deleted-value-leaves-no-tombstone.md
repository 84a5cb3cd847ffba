# failoverfix-3: Servers disagree if one value under a reused number was already deleted

**Found by** an independent tester of the failover fixes, a model.

**How it shows.** A name retained two values under one number in a split, and one was deleted. A held deletion after the name's gap then removed the other value only at the servers that already had it.

**Cause.** The third fix of [K12](K12-servers-disagree.md) leaves a tombstone only where the held message finds a value to remove.

**Not fixed.** It is the open case of K12, whose entry was too narrow and now includes it. Which tombstones a server has depends on its order of delivery, but they remove only values that the rule replaces anyway.

**Test.** K12's expected failure, in which a server likewise has no value to remove.
