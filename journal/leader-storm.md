# 1,000 servers did not form a view

## The run

1,000 virtual machines of one core, as 14 sites, with round trips of 20 to 80 ms. All servers started within about 20 s,
with empty disks. After two minutes none was ready, 715 or more were still in a view of one, and the largest view had had
115 members. The run was stopped there, before any load.

The network between those machines sets up a path on first use, which can take seconds when many start at once. Its monitor
reported 30 machines with missing or full links after 40 s, and about 300 after two minutes. One server that we sampled
left its core half idle, so the overload was uneven.

## What we infer

A server should have about 85 links. Some machines listed over 200 silent peers, and only leaders open that many. No
profile or leader count was taken, so the rest is inferred from the code:

1. A server with no live link led a cell after 400 ms. Slow first packets made that nearly every server.
2. Each leader linked to every other, pinged those links ten times a second, and announced its list of links to all of them
   on each change. That grows with the cube of the number of leaders.
3. An overloaded machine's links failed, so it never became level with a better leader and never yielded.

## Why earlier steps missed it

The simulator has no processor limit, and its links came up at once: 1,000 servers formed a view in 3.7 s. A rehearsal on 84
one-core machines with a roster of 1,000 formed one in 8 s, on a network that sets up all paths in advance. It did expose
another fault: a leader sent 550 KB/s, mostly the ids of absent servers, which are now a bitmap.

## Changes

- At a start, a server waits for those that precede it in its site's roster, reachable or not. Each step of the wait doubles
  the number of candidates. The same steps apply after a leader's failure, where all but three used to go at once.
- A leader seeks links to one leader of each site, not to all.
- A leader with many more neighbours than there are sites announces changes less often, down to once in 2 s.

In the simulator, with 3 sites of 20 servers whose links come up after 1 to 2 s:

| | Most leaders at once | Bytes of topology announcements | One view after |
|---|---|---|---|
| Before | 60 | 3,187,401 | 2.7 s |
| All three changes | 9 | 58,158 | 2.5 s |

The first change probably gives all of this gain; the other two were not measured apart. **The run on 1,000 machines has not
been repeated**, so it is unknown whether these suffice. The price is that a server which starts while its site is down
leads up to 4 s later in a small cluster, and up to 15 s later among 1,000.

## 1,000 servers on 250 machines (fad107f)

Four servers on each machine of 2 cores, TLS on, no load. There was no leader storm: at most 27 of 250 sampled servers led. But **every host
stayed 100% busy for the two minutes of the run**, the largest view had 906 members, and no server became ready. The JVMs alone took 12 s to start.

| For each server, a second | |
|---|---|
| Control frames to other sites; to its own | 309; 212 |
| Connections lost | 10 to 16 |
| Cycles | 9 |

Both loads came from nobody being ready, which lasts until the cluster is founded:

1. A counterpart that was not ready was unfit, so each server tried another server of each site every 1.5 s. That is 9 new links a second, each with three TLS handshakes.
   An overload, in which many servers are ejected, would start the same loop.
2. Each server sent its summary to every neighbour that was not ready. Real wait times change each summary, so none was suppressed as a repetition.

The simulator charges nothing for a handshake, and its idle summaries are equal. Now nobody probes before the founding, probes
of a reachable site back off, and a summary for a starting peer omits the load, so it repeats once a second. Naming a fit substitute in each ping was considered; it does not help when the
link is what is unfit.

A first version sent no summaries at all before the founding. It shifted the simulator's random sequence, and four scenarios then failed at their
fixed seeds. That shows weaknesses which the present version does not remove. One was traced: in `absentServerCatchesUpInsideItsOwnSite` the
keeper of the first chunk no longer had its third copy, probably because the hash gave it more chunks than its 8 MiB could hold.

## The same with those two changes (5bb7ae3)

One run, with no delay between sites and `-XX:TieredStopAtLevel=1 -Xms128m -Xmx1g`. The first server of each machine was sampled.

| Seconds after the start | State | Median host busy | Control KB/s, median and highest |
|---|---|---|---|
| 0 to 24 | The JVMs start and open about 85 links each | 96 to 100% | up to 16 and 704 |
| 28, 32, 42 | Views of 946, 996 and 1,000. All become ready. | 41 to 44% | 9 and 471 |
| 48 to 82 | Up to 95 sampled servers fall into views of their own, and whole sites leave twice | 99%, then 45% | up to 151 and 1,338 |
| 90 to 105 | An even split: two views of 500 | 48% | 6 and 102 |
| 108 | One view | 44% | 7 and 281 |
| From 120 | Idle | 29% | 4 and 36 |

Fifteen probes between seconds 68 and 90 became stable in 1.1 to 2.7 s.

The second peak follows the founding, when every server publishes its addresses. One token then had 114 entries. We infer that these 1,000
records, and the first live connections that they open, are the cause; no profile was taken. Not built: publishing the first addresses in roster order over time.
It could not shorten the 42 s, of which the JVMs and their TLS handshakes take most.
