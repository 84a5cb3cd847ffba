# Backlog as ranges from many holders

## Problem

[On 320 machines](where-the-time-goes-0.3.0-full-size.md) servers held up to 1.7 million messages that waited for one stream, on hosts that were 26 to 69% busy. Each
stream's backlog had one path, through up to five relays. A relay passed on only what it had appended, so its own credit, disk and delivery limited its subtree. After a long
split only the custodians have a chunk, and each chunk cost a search and restarted from a window of 256 KiB.

[Routing](../docs/routing.md#backlog) describes the result. It replaces the designs of [backlog routes](backlog-routes.md), and the sender's windows and the receiver's pool of
[flow control](backlog-flow-control.md).

## Inside a site

| Option | Verdict |
|---|---|
| Keep the tree, and ask a second server when the parent is late | Not built. The gateway still fetches only within its own window, so a slow one must be detected and replaced. |
| Announce what each server has, and pull from anyone | Not built. All want the same earliest range, so the first server to have it uploads it 22 times, and the announcements grow with the square of the site. |
| **An owner for each piece, which answers from memory** | Chosen. One hop, no announcements, and relaying does not wait for the owner's disk or delivery. Disagreement about an owner costs only a second wide-area copy. |

Pieces of 0.75 to 12 MiB gave one server three of four streams in `SlowHostScenarioTest`, and it saturated. With 0.75 to 3 MiB its six seeds went from 1.04 to 1.35 times
the merge of equal hosts to 1.11 to 1.19.

## Who paces the link

The first version kept one `LinkController` at the sender for each pair of servers. That was the wrong guess. With several holders and owners, one stream used up to nine
flows on one link. Their windows do not converge to equal shares, so the next range sat in a flow of 16 KB while later ranges took the link.

The receiver now has one window for each remote site. It also covers delegated requests, and since all servers of a site request the same ranges, it is the site's window. Senders answer at
once, so the acknowledgements, the send queues and the yielding of streams with a lead are gone. Simulated, 2 MB/s, 80 ms, one seed:

| | Windows at the senders | At the receiver |
|---|---|---|
| Merge with an ideal of 9.1 s | 12.9, 13.5 s | 8.8, 8.8 s |
| With a slow member | 12.8, 29.6 s | 8.9, 9.0 s |
| A narrow link beside a wide one, limit 18.2 s | 22.2 s | Passes |
| A site that returns at half of its link's load | Not in 60 s | Within 25 s |

The ideal charges the live traffic in full, so a run can be slightly below it. Three corrections followed, each from a trace:

| Fault | Change | Effect |
|---|---|---|
| On 1 Mbit/s with 600 ms, one batch delays the pings by more than the target | Count only the time that an answer has waited | 63 s or more to 50 s, for a limit of 40 s |
| With 1.2 s, an eighth of the window was a burst of 150 ms | A request takes 10 ms of the link, and the delay is the minimum over a quarter of the round trip | Over 54 s to 32 s, and 26 s with the row above, for a limit of 20 s |
| On real processes the window grew to 226 MB with 30 MB in flight | It grows only while half of it is used | Not measured alone |

On real processes with 4 cores, `merge --bandwidth 200Mbit --rtt 80ms --rate 500 --messages 200000` took 1.14 times the link's limit, at a live p99 of 195 ms and 1.00 times the stored bytes.
With `--flap --messages 120000` it took 1.23 times, at 422 ms and 1.08 times. Each is one run, and 0.3.0 did not run beside it.

Tripling the window in each round trip overshot to a queue of 188 to 234 ms in `LinkControllerTest`, so it doubles.

## When a range is late

Lateness is relative to the other requests of the same link, so a slow link causes no second request. Real processes on 4 saturated cores, 2 receivers, one run each:

| Rule | Wide-area bytes over the stored size |
|---|---|
| Any overtaken request that is three usual latencies old; its path is avoided for 2 s | 1.20 |
| Only while delivery waits for it | 1.25 |
| Also a first penalty of 250 ms, which quadruples | 1.10, 1.09 |

- Failing a request when its peer missed two pings made narrow links repeat a tenth of their bytes. Only a failed link counts now.
- An owner without memory first refused at once. Two servers at their limits then refused each other, so it now lets the request wait for 500 ms.
- A slow owner's requests filled the link's window, and the other owners idled until it was found late. An overtaken request now leaves the window. Over eight seeds of
  `SlowHostScenarioTest`, 1.06 to 1.34 became 0.94 to 1.21. Two usual latencies in place of three gained nothing.
- An owner sends each arrival to its whole site. Without a limit for each cycle, and with larger requests, the simulated live p99 of that test was 250 to 440 ms.
  With both it is 80 to 380 ms, against 60 to 160 ms with the trees. The simulator charges each byte to the protocol thread, which real servers do not.
- On 320 machines a request stayed open for 47 s at a holder whose cycles took 7 s, although 10 others were known. Only a request to the same site can overtake one, and those cycles also inflated the round trip in its timeouts.
  A blocking request that is 5 s old is now late if another site has the range. That has run only in the simulator.

## Short merges carried half of their bytes twice

[The railway's merge](merge-benchmark.md) of 20 million messages took up to 1.9 times its stored size. A log of each request showed one cause. When both receivers' protocol threads are full, a range through the owner
takes over three times as long as a direct one, so one receiver found the other late. It then cancelled all of its delegated requests, up to 150 MB, and fetched everything itself for up to 16 s.
The owner knew nothing of that, and went on fetching its own half.

Two rules replace that, and were measured only together:

- A server that avoids an owner tells its site, which **suspends** that owner. The owner then takes its pieces from the next one too.
- A failed path loses only the requests of streams for which delivery waits.

`bin/benchmark merge --railway --generate --messages 20000000` on 32 cores, alternately. The new version also logged each request. The first run was the machine's first.

| | Before | After |
|---|---|---|
| Wide-area bytes over the stored size | 1.43, 1.52, 1.17 | 1.06, 1.04, 1.06 |
| Seconds | 18.3, 11.4, 11.6 | 11.0, 10.9, 10.9 |
| Live p99, ms | 709, 277, 270 | 266, 243, 215 |

The verdict is still wrong, and only its cost is gone: in each run one receiver was suspended for most of the merge, and the other fetched nine tenths of the backlog.

## Faults that the simulator found

| Symptom | Cause |
|---|---|
| Each heal of a flapping link fetched pieces several times | Servers took stale forwarded paths as their own, and so blamed the owner for the cut |
| Messages that no disk had stayed known for ever | A server with a stale path only delegated, and so never learned that it was stale |
| A site cancelled and repeated one request in each tick | It preferred the site of a waiting live batch, which was no holder |
| At the end of a backlog a child and its parent waited 0.6 s for each other | The child had returned to the tree, and owned the piece that the parent needed |
| **A site of three waited for ever** (`--operations`, seed 910075 at d8fd6109) | Each had delegated the same range to the next, and reported the request as pending. The ranks exclude a cycle only if all compute the same piece and check after their own request; we did not trace which failed. A request to an owner or a parent site is now late once delivery and another server have waited 5 s for it, even if no other has overtaken it. A first version with 2 s and no second condition repeated large batches on a link of 1 Mbit/s. |

## Open

- [Runs on machines](pacing-under-noise.md) changed the shares, the queries and the size of a piece.
- An owner that is only as busy as its requester can be suspended for 16 s. In a site of two, the other then relays all of the backlog.
- Each stream that is fetched as ranges is visited in each tick, also behind a cut. Thousands of them were not measured.
- A custodian without a link to the owner is reached through the owner's counterpart. That costs the source site a second transfer of those bytes.
- Repairs still have their own range protocol in `repair`, with `Locate`. They could use this one.
