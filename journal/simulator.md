# The simulator and the history checker

**Problem.** The protocol's faults need rare interleavings, and a benchmark must check the same
promises at millions of deliveries a second on many machines.

## Where order is checked

| Option | Outcome |
|---|---|
| Store every history and check it afterwards | Not built: the records grow with messages times servers. |
| Check the system's own tokens | Not built: a wrong token would hide a wrong order. |
| Carry the sender's observations in the payload | Chosen. Only new observations are needed, since the sender's previous message is checked in its turn. |

## What counts as being on disk

Asking the log for its durable position would trust the code under test. The simulator instead finds
whole batches in the bytes written to each file, and counts them at that file's sync. Scanning 1 MiB
of preallocated zeros at each open took a third of all CPU time (145 ms for a seed, on a loaded
machine), so the scan skips zeros and random runs use small segments.

## Wrong guesses

- The first network model opened a connection in one round trip. The real transport takes two, and
  with that the flapping scenario failed its 250 ms limit on a seed that had met it. Wide-area data
  connections are now opened before they are needed.
- The merge scenario with a slow member first used a 1 MiB cache. That member's subscriber then
  needed more than 120 reads a second from a disk that serves about 53, and lagged by 32 s. The
  guess that no protocol can meet that was wrong (see below). It became two tests: a slow member with the production cache, and a slow
  holder of an uncached backlog. The second keeps the fault that the first version had found: a
  merge never left a parent that sent 47 batches a second while 120 were published.
- Counting frontier entries with uncached reflection was the most frequent stack sample of the run
  with 1,000 servers.

## What the scripts found that random seeds did not

The first 1,200 random seeds passed, because they check safety and convergence but not latency. The
scripts found that repeated rounds blocked view subscribers for 1,110 ms under flapping (p99 882 ms
over a minute; 500 to 713 ms with the shorter timeout), and that a gateway fetched a missing
predecessor from flapping sites before it asked the steady site that needed it (530 ms).

## Independent check of two changed tests

Both originals were run again on later code, with the default seed.

| Test | Change | Verdict |
|---|---|---|
| Merge with a slow member | 64 MiB of cache in place of 1 MiB | Less strict, and not justified. The 16 MB backlog fitted the cache, so no merge with live traffic read a disk, and the cases that had passed were relaxed too. "No protocol can meet that" was wrong: two versions of the code gave a live p99 of 67 ms and 32 s, and the version with the disk window and read-ahead gave 63 ms and a merge in 9.3 s. The class now runs with both sizes, and keeps the added test of a slow holder. |
| A server that stores nothing | a 64 MiB budget in place of 1 GiB | Less strict, and no longer needed. It tested only the bound that follows from a small budget, and changed the budget of every durability scenario. With 1 GiB the stalled server now stays at 4.7 MiB from 4 s to 40 s, so the original is restored. |

## Independent check of the view oracle

The P12 check skipped each view that the server itself marked as partial. A member that installs a
cut below its flush record marks the next view so, which hid part of the evidence. Transitional sets
were not compared between servers, only three logs were replayed, and nothing showed that a fault in
mid-flush ever met an open round. With those checks added, seeds 1 to 1,500 pass. They compare 3,408
views with messages between servers, and restart a server in an open round 380 times. No seed
produced that stale cut; `FlushScenarioTest` writes its frames.

| Rule | Test that fails without it |
|---|---|
| Only closed frontiers omit implied entries | `DisabledRuleTest`: `EXPAND_ONLY_CLOSED_FRONTIERS` |
| The token carries causes across a failover | `DEPEND_ON_CLIENT_TOKEN` |
| Delivery elsewhere proves a second copy | `DELIVERY_ELSEWHERE_PROVES_COPY` |
| A resend is never refused, and a refusal ends its successors | `ProducerStateTest`, by direct assertion |
| Producer marks and opening frontiers outlive trimming | `PERSIST_PRODUCER_MARKS`, `BASELINE_CARRIES_MARKS`; `RetentionTest`, by direct assertion |
| Duplicate records outlive trimming | None. History is trimmed as a prefix, so a first copy goes before its duplicate, and a cursor that does not cover it is an error. |
| A hot site uses several trees and connections | `StripingScenarioTest` and `PeerTransportTest`, by direct assertion; added by this check |
| The cut covers all members | `CUT_COVERS_ALL_MEMBERS` |
| A view shows a message with any copy in its cut | `CUT_COVERS_ANY_COPY` |
| Abandonment is final, also by a restart | `ABANDONMENT_IS_FINAL`; `FlushScenarioTest` |
| Merges are paced | `PacingScenarioTest`: a live p99 of 468 ms against 9,525 ms; added by this check |

## The cost of a seed

On a machine at a load average of 60 to 100, a seed with `--operations` took 432 ms of CPU over 600 seeds. Transparent huge
pages with a 256 MiB young generation in place of 3 GiB gave 353 ms. Forced inlining of `HashMap` lookups with compact object
headers gave 351 ms. The profile is flat: the codecs have about 13%, and no other method has over 4%.

Composing each record's codec into one method handle cut the round trip of a control frame from about 400 to 150 ns. It raised
the CPU time to derive the peer codec from about 160 to 480 ms, which every process and test would pay, so it was dropped.

## Counted runs

Both runs span several consecutive versions, since fixes arrived while they ran.

| Run | Result |
|---|---|
| `--operations`, seeds 1 to 100,000 | No violation in 4,820,786 stability reports. Seeds 6704, 14078 and 28476 timed out, because the simulated operator drew among all held streams and did not pick the lost one. It now also follows the status, and with that change alone all three pass. |
| `--disk-faults`, seeds 1 to 8,000 | Seeds 610 and 1897 found the fault in the repair of a partly trimmed range, and pass with its fix. Seeds 2,001 to 8,000 ran after it, and passed. |
