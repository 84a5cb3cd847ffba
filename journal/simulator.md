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
  needed more than 120 reads a second from a disk that serves about 53, and lagged by 32 s. No
  protocol can meet that. It is now two tests: a slow member with the production cache, and a slow
  holder of an uncached backlog. The second keeps the fault that the first version had found: a
  merge never left a parent that sent 47 batches a second while 120 were published.
- Counting frontier entries with uncached reflection was the most frequent stack sample of the run
  with 1,000 servers.

## What the scripts found that random seeds did not

The first 1,200 random seeds passed, because they check safety and convergence but not latency. The
scripts found that repeated rounds blocked view subscribers for 1,110 ms under flapping (p99 882 ms
over a minute; 500 to 713 ms with the shorter timeout), and that a gateway fetched a missing
predecessor from flapping sites before it asked the steady site that needed it (530 ms).
