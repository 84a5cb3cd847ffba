# Limiting, spreading and forecasting a merge

## Problem

A merge takes all of a link that may also carry other traffic. [The manual](../docs/merges.md#limiting-a-merge) describes the limit.

## Where the limit is enforced

| Option | Verdict |
|---|---|
| At the senders | Not built. Up to 23 holders share a link, and their shares change with each chunk. |
| At each owner, with an equal share | Not built. A piece has up to 3 MiB, so at a low limit one owner works at a time. |
| Only the pace of the requests of each server | Not enough. A server takes from a site peer what that has fetched, and spends its own pace on other ranges. Repeated requests of an owner are not counted either. |
| **That pace, and a bucket of the answers that the whole site has received** | Chosen. It costs a frame to each site peer in 100 ms, only while a limited link carries backlog. |

A forwarder first refused the requests of a third site while its bucket was empty. The window of the requester then crossed the link in bursts, at 1.34 times the limit over 12 s in
`BacklogLimitScenarioTest`. It now delays them by the pace, which gives 1.16.

An entry of the replicated configuration is delivered after all that its server had delivered, which is the backlog that it should limit. So servers also push these entries to their neighbours.

## On real processes

`meridel dev` with 2 sites of 3 servers on 2 cores, 80 ms, no cap, and 180 MB of backlog in random messages. The first limit was given at the sending side during the split. The figures are all bytes of the proxy in that direction, in one run.

| Limit, Mbit/s | Link, Mbit/s | Over |
|---|---|---|
| 20 | 20.6 | 6 s from the heal |
| 20 | 19.6 | 13 s |
| 5 | 5.2 | 10 s |
| 60 | 59.7 | 9 s |

## A second link

Range fetch already used the holders of two sites at once. It never used a third site that has released the backlog and can only forward it, since it took the nearest holder. `BacklogLimitScenarioTest`, one seed, 24 MB, a direct link of 1 MB/s,
which alone needs 24 s:

| Second link | Third site | Detours whenever the link is full | Suspended by any late request | **Avoided if full at under a third of the other's rate** |
|---|---|---|---|---|
| 1 MB/s | has the backlog | 13.3 s | | |
| 0.125 MB/s | has the backlog | | 31.0 s, with no detour | 27.0 s |
| 8 MB/s | forwards | 9.0 s | 19.0 s | 7.2 s |
| 1 MB/s | forwards | 16.0 s | 17.0 s | 15.0 s |
| 0.125 MB/s | forwards | **43.9 s** | 29.4 s | 25.2 s |

The wrong guess was that the window of a narrow link keeps it harmless. The likely reason is that the servers of a site assign different ranges to it, so it gets the sum of their windows. Its ranges are then late, and are requested twice.

## The forecast

| Quantity | Source | Rejected |
|---|---|---|
| What a site has | This server's frontier when the site left the view, joined with the site's reports and the stable frontier | The stable frontier alone, which one absent server stops for days |
| The size of a message | The mean of what was delivered since then | A sum over the log, which has released most of a long split |
| The rate | The progress of the site in its last merge, or the limit | A probe, which would fill a shared link |

## Open

- A narrow link is found after about 5 s, and tried again each minute. One that is slightly above a third of the other's rate may gain nothing.
- A detour is tested only in the simulator, with three sites.
- The rate of the last merge is not stored, so a restart forgets it.
- Urgent ranges, repairs and the state for a new server bypass the limit.
