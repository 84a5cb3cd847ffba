# Subscribers that catch up together, and idle ones

**Problem.** In 0.1.0 only filtered subscribers at the head shared a reader. One that was behind decoded the journal on the protocol
thread, and read and decompressed each batch for itself. `bin/benchmark subscribers resume` showed the result: none of 1,000 was in sync after
60 s, a live subscriber's p99 was 3.4 s, and the server left its view while it used only 1.6 of 8 cores. The work is 1,000 passes over
1 GB, and one would do.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A cache of decompressed batches | Readers drift apart by more than any cache, and the protocol thread still takes a step for each subscriber and batch. |
| Always serve the reader that is furthest behind | One long replay, or a series of arrivals, starves the rest. |
| One reader for each doubling of the distance | A subscriber could wait for half of another's replay, with no output. |
| Join only when the cursor is a prefix of the local order | After a merge, a cursor from the other side is no prefix for the whole backlog. |
| Subscribers wait at a journal index, and any reader that passes takes them | Chosen. Joining, merging and the move to the live reader are then one operation. A subscriber's own cursor is applied only to messages that match it. |

## Results

All 1,000 were in sync after 4.1, 4.2 and 3.4 s. Each gets one message a second, so up to 1 s of that is the wait for it. The live p99
rose from 10 ms to between 48 and 69 ms meanwhile; the cause was not profiled. Skipping batches had no part in this, since
a reader with 1,000 filters skips nothing. Skipping by itself reduced 301 reads to under 10 in `SubscriberTest`. The event cache, the
background loads of the journal and the dormant subscriptions were not measured apart.

Later runs, one on 12 cores and two on 8, took 2.7, 4.5 and 5.5 s, with a live p99 of 69, 131 and 255 ms. That rise over the earlier runs was not profiled.

| Skipping batches by | Verdict |
|---|---|
| Reading only the subjects from disk | One checksum covers the whole body, so a flipped bit would skip a message silently. |
| Summaries in the index files | A new format, and work for each message at every server. |
| Bloom filters that matching leaves in memory | Chosen. They cover about the last 3 million messages, and do not survive a restart. |

Loading index blocks in the background made one simulated subscriber miss the limit of 30 s for convergence. The seed passed once caches under 256 KiB
no longer prefetched. Such a cache drops the directory for its own block, so each record waited for two loads and was then read again.

## Idle durable subscriptions

0.1.0 expanded every cursor every 100 ms. With 2,000 subscriptions after a split, the server stopped answering. Cursors are now in a queue by a
lower bound on their journal index, and only the lowest is searched, after it has changed. With 10,000, p99 was 17, 13 and 15 ms, against
17, 15 and 18 ms without them. Expansion also became linear in the same release; the two gains were not separated.

## Two faults of the spill scan

A test that delays one read by 4 s found both. Sends were refused when a burst outran the scan, although the pin was about to move. And other servers'
traffic could fill the log beyond the point at which the scan was allowed to write, which made the pin permanent. Sends now wait for a scan
that can advance, and it may use the reserve.
