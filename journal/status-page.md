# A status that tells the truth

## Problem

The page of 0.1.0 was green at a p99 of 3 s, since nothing measured latency. Its banner looked only at refusals and at the size of the view.
The side that was ahead in a merge said "level". Each refresh replaced all nodes, which ended any selection.

## Latency

The options were compared by reasoning.

| Option | Verdict |
|---|---|
| The lag that admission control uses: how long a known message stays undelivered | It needs no clock, but a slow link also delays the news of a message, so it misses that link. It ends at 5 s. |
| Probe messages | They add load, and say nothing of a producer's own queue. |
| The batch's timestamp, less the lowest difference seen | It removes clock skew, and with it a standing queue. |
| The batch's timestamp | Chosen. It includes skew, so the runbook names the clock as a cause. |

The timestamp is from the sealing, so the time before it has a second histogram at the accepting server. The p99 is the highest sample in the
percentile's bucket. With a bound at 1 s, that is exact for the promise, and needs 12 buckets. Backlog is left out: a merge would otherwise show hours.

A subscription's lag is the age of the message that it takes or waits at. The core's own measure is for shared readers, which have no client's name.

## Other servers

A status must come from local state. Sending all 320 servers' figures to all would add to the leaders' traffic, which is at its limit. Neighbours instead exchange one
coarse report when it changes: a latency bound, the backlog with its estimate, and the linked sites. That also gives the relay of a site.

## Wrong guesses

- The first estimate of a merge was 25 s for a real 11 s. A heal reveals the backlog at once, and the smoothed rate took that step for growth. A step now restarts the rate.
- A healthy cluster reported under-replicated bytes in 9 of 320 readings. We took that for late syncs, and required 3 s of it, which left 1 warning in 400 readings.
  The cause was that a custodian answered the audit from an inventory that it updated only at its tick. The simulator hid it, since its servers tick together
  until one restarts. The answer now updates the inventory first, and the 3 s are gone. None of 400 readings then had any warning.

## Checks on real processes

Four sites of two servers ran with 96 MiB budgets and 400 messages of 4 KB a second. While healthy, none of 400 readings predicted a full log. After a cut, the
forecast was 95 s at 98 s before the first refusal, and within 2 s in each later reading that we printed, one in eight.

With a link at half of the offered rate and a queue of 5 s, the banner showed a p99 of 1.5 s after 10 s, while the view was still complete.

Prometheus 2.42 accepted the metrics and the rules, and each of the dashboard's 12 queries returned data during a split. No Grafana was available, so the
dashboard was never rendered.

## An operator's run from the release archive

Seven servers at three sites (3, 2 and 2) had budgets of 256 MiB, and one of the last site 160 MiB. They took 2,000 messages of 2 KB a
second while Chromium read all seven pages, at a load average of up to 220.

| Check | Result |
|---|---|
| Healthy, 538 readings | No amber and no forecast. On a screen of 360 pixels, no panel moved in 77 readings. |
| The last site is cut off; both its servers refuse after 148 s | The forecast was 110 s at 105 s before, 56 s at 59 s and 10 s at 11 s. The server with the larger budget followed its peer's log. |
| The hot site refuses after 179 s | Mostly within 20%. The worst printed readings were 46 s and 19 s, both at 31 s before. |
| The first 13 to 23 s after the cut | "not filling", until the growth exceeds the allowance for jitter |
| A link is narrowed to 3 Mbit/s | The banner showed a p99 over 1 s after 3 s, and then the smaller view. |
| One custodian is wiped, and the other's segments are damaged | The banner named both within 2 s of the restart. |

Two things were wrong. "Admitted" showed about 400 KiB/s for a minute in which every send was refused as `budget_full`, because
admission precedes that refusal; the status now subtracts refused runs. During a merge, a backlog of live messages in flight
flickered between "level" and "3 · 0 s".

The same run followed the manual, and two of its procedures failed as written:

- For an existing CA it said to run `user add --replace` for each user. That also replaces the permissions, so it left no
  administrator. `init` now takes the CA, and no user needs replacing.
- The backup ran `drain --cancel` directly after the server's start. On a busy machine the start took longer than the connect
  timeout of 5 s, and the server stayed drained. The procedure now sets the timeout.

Two servers on Debian's aarch64 JDK 25 under QEMU and one on x86-64 delivered the same 3,000 messages, with TLS, zstd, LZ4 and a
`noexec` temporary directory. Each had mapped its four libraries from `lib/native`.
