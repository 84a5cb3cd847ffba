# Limiting and forecasting a merge

## Problem

A merge takes all of a link that may also carry other traffic. [Operations](../docs/operations.md#limiting-a-merge) describes the limit.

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

## Open

- Urgent ranges, repairs and the state for a new server bypass the limit.
