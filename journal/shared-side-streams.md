# Held producers share side streams

## Problem

Release 0.1.0 gave each held producer a stream. `bin/fault-runs held --rate 500`, built against that release, on 8 cores:
storing the 10,000 held messages took 178 s, and the first server had delivered none of them 90 s after the heal. Each stream
costs every server a fetch and an entry in every frontier, and delivery, grants and reports polled all of them.

## Options

Simulated with CPU costs, one seed: `HeldCrowdScenarioTest#tenThousandProducersConverge`, 10 sites of 2 servers. Each producer
has the token of another message, and they publish in random order within a second. All variants have the changes of the
next section.

| Design | Side streams | Longest cursor | Converges in | Live p99 | P5 |
|---|---|---|---|---|---|
| One for each producer: tag `alternative/side-stream-per-producer` | 10,000 | 2,645 or more | Not finished | Not finished | Holds |
| One for each server and blocking site: tag `alternative/side-stream-per-blocking-site` | 20 | 30 | 0.96 s | 50 ms | **Fails** |
| Shared in ascending order of blockers | 64 | 75 | 1.88 s | 223 ms | Holds |
| The same with 322 servers at 14 sites | 57 | 61 | 3.08 s | 286 ms | Holds |

**One stream for each producer** kept the observed server over 90% busy in the two seconds after the heal, with 10,000 `Fetch`
frames in the first. The simulation took minutes for each second and was stopped there. The chosen design behaves the same when
all 10,000 producers have failed over from another site, and that run was stopped too.

**One stream for each server and blocking site** is the cheapest, and wrong. A run behind a higher or invented sequence number
waits for it: `heldMessageWaitsForNoOtherProducersPredecessor` fails. A server cannot tell an invented token from a real one
during a split, and does not know the site of a stream that opened behind the cut, so the variant groups by stream.
By reasoning, a run also inherits its neighbours' dependencies. It then compares as *after* a conflicting message of the other
side, and the app misses the conflict.

**Keeping held runs at two custodians and sequencing them after the heal** was not built. The late copy follows all that its
sequencer has delivered, so it hides every such conflict. The acknowledgement's token would name no position in a stream, and
the message could not travel by relay before its predecessor (P11).

**Parking runs inside a shared stream**, and delivering each when the frontier covers its token, was not built either. It is
exact and needs no stream. But one batch would release thousands of runs, and no frontier can be a cursor between them.

**Chosen: share a stream only in ascending order of blockers.** It is exact, and changes no stored format. The number of
streams is that of an online partition into chains. Sorting each 200 ms of arrivals gives one chain for them, and slow
random arrivals give about 2√n, as in patience sorting: 42 for each site in the run on real processes.

- **The site's sequencer writes them.** At the accepting servers there would be at least 320.
- **A producer gap needs its own stream.** A client that fails over has a token that presumably covers its previous message,
  but one that skipped numbers looks the same, and would block the others for ever. The stripe bits of the id say which kind
  a stream is, and those of 0.1.0 read as having one producer.
- **A session has one group of held runs in flight.** Otherwise a run could depend on an unacknowledged batch of another
  stream, which may be lost.
- **A producer stays in its stream only while the blockers are equal.** If it raised them, each producer would in turn take
  the stream from the others.

## Other changes

| Change | Effect by itself |
|---|---|
| A query to the neighbours replaces the timeouts of 400 ms and 10 s | A server that lags by 12 s opens no side stream. Release 0.1.0 opened one at 5 s. |
| Blocked streams are registered under their dependency, and parts read a feed of changed streams | With 400 idle held streams, a cluster visited 46 times as many entries as without while timers still listed them; now under 2 times |
| Expansion uses a work list; a header compacts only against new streams | Linear in place of quadratic; not measured apart |
| Headers beyond the cache are read in the background | Not measured apart |
| A roll as soon as side streams are complete, and none for a silent site | Cursors are short within 3 s, also with no traffic |
| Compacting a token skips entries that no opening frontier names | It took 17% of a server's samples in a real run, since a live stream made it walk all later ones |
| An inventory is repeated only for a better upstream server | From 43% of a server's samples to 3% |

## Wrong guesses

- The first full simulation took 19.6 s. The protocol was not the cause: the simulator's cache of 1 MiB made its subscribers
  read each small batch from disk.
- On real processes a round took 20 s with 12 cores, and the profile was flat. The cores were saturated, and the merge ran at
  about the grant's minimum of 1 MiB/s, most likely because all subscribers lagged. Three rounds took 19 to 24 s, and two had a
  live p99 of 2.9 and 5.7 s, which misses both limits. That was before the change to compaction, and was not repeated.

## Producers that fail over

The case of 10,000 producers that failed over had not finished, and the protocol was not the cause: the final replay kept every cursor of up to 5,000
entries, and exhausted 16 GB. It then converged in 2.6 and 2.9 s at two commits, with a live p99 of 864 and 1,237 ms. Frontier visits explain only
0.13 s of a server's time, so the rest is presumably the frames of 10,000 streams.

| Option | Verdict |
|---|---|
| Trust every token of an unnamed producer | A client that keeps its id and loses its token would lose a message, without having promised anything. |
| The client states that its token covers its previous message | Chosen: 68 streams, 1.86 s and a live p99 of 187 ms. |

The tests that need a stream for each producer now restart them without a token. That exposed a wrong refusal: for about 400 ms between the failure
of the links and the next view, such a producer got `sequence_gap`. The refusal now also needs live links to all sites.

## Real processes

`bin/fault-runs held --rate 200 --log-budget 256MiB`, with 22 servers. The clients take 15 to 18 s to connect, so a site has about 40 side streams.

| Machine | Seconds from the heal, by round | Worst live p99 of a round |
|---|---|---|
| 12 cores, C1 only | 37.7, 21.5, 15.3, 15.1 | 2.8 to 4.5 s after the first round |
| 32 idle cores | 12.3, 7.1, 4.7, 5.6, 3.7, 4.1, 4.0, 4.5, 4.2, 4.7 | 3.2 s, then 0.7 to 1.6 s; 6 of 10 rounds over 1 s |
| The same again | 9.5, 5.9, 4.5, 4.4, 4.1, 4.1, 4.2, 3.8, 4.3, 3.7 | 1.9 s, then 0.6 to 1.2 s; 4 of 10 rounds over 1 s |

A third run on 32 cores reached the 300 s allowed for it and gave no figures. On 12 cores the live traffic alone takes about 85% of the CPU, so the earlier guess about the
grant's minimum was wrong. A merge cost a server 13 s of CPU time with a flat profile: 15% received frames, 9% the choice among standbys, 7% reads for subscribers,
3% their cursors of 360 entries, 6% garbage collection. Cycles took up to 200 ms. The inventory now searches a stream's upstream server once for all neighbours, which
had 6% of the samples; the gain was not measured apart. The first rounds are slower most likely because the JIT has not seen a merge. The cause of the
remaining live latency on 32 cores was not found. With `--sites 4 --rate 100` on 12 cores, four rounds of 4,000 passed in 3.7, 2.5, 1.7 and 1.6 s with a live p99 of
794, 552, 282 and 209 ms. Even there the merge left under one core idle, and C2 took 27% of a server's samples in the second round.

## Fewer streams for slow arrivals

A profile of a merge had over a fifth of its samples in progress tables, and more in fetches and inventories, which all grow with the streams. Each round of
200 ms could open one, so slow arrivals cost the most. A run that fits no blocked stream now waits one round for each blocked stream, up to 2 s. The price is
that later acknowledgement. One run each, with 22 servers on 16 cores of a busy machine and `--rate 200`; the second also had a larger initial heap:

| | Longest cursor | Seconds from the heal, by round | Worst live p99, by round |
|---|---|---|---|
| Before | 388 to 414 | 17.1, 18.8 | Not reached |
| After | 127 to 149 | 12.7, 6.6, 10.7, 8.5 | 3.4, 1.0, 1.9, 1.6 s |

That still misses both limits. All 16 cores are busy during a merge, young collections take up to 320 ms, and the profile is flat. The first version also delayed
the round after one that had opened its 64 streams, which `heldSideStreamsAreLimited` caught.

## Limits

- Runs with different blockers cannot share a batch, so 10,000 tokens cost 10,000 batches.
- A producer mark or an index block that is not cached is still read on the protocol thread.
- A delivered stream stays in memory until it is stable; see [long absences](long-absence.md).
- A producer that has lost its token, an MQTT client and a client of 0.1.0 still need a stream each after a failover across a split.
