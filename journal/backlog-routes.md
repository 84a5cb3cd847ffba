# Routes of a backlog

[Range fetch](range-fetch.md) has replaced much of this.

## Problem

Site 1 merges with sites 2 and 3 over links of 200 and 50 Mbit/s. That took 1.6 times the limit of both links together. The wide link
alone allows about 1.2 times, plus the usual 12 to 15%. To do better, the narrow link must carry data that the wide one does not.

Each server printed each stream's parent, bytes and lead. Site 3 kept going back to the narrow link, since a gap of 150 ms at site 2
counted as a stall. And when site 3 held up the view's delivery, all streams at site 2 had long leads and yielded the wide link to
nobody: it carried about 20 of 25 MB/s.

## The lead

The lead was a stream's held bytes, divided by its rate of delivery. It is now the held bytes with timestamps after the horizon, which is
the timestamp that the slowest backlog stream has reached. So one stream always has no lead, whatever slows delivery. Timestamps are
the sequencers' wall clocks. Counting only held bytes keeps a wrong clock from starving a stream that delivery waits for.

## Options

Real processes on 6 cores. C1 is `-XX:TieredStopAtLevel=1`; without it, six servers saturate those cores. The rows after the
first include the new lead and the [shared grant rate](paced-merges.md#one-rate-for-all-streams).

| Route | Times the limit | With C1 |
|---|---|---|
| Trials of 3 s, for streams that limit delivery | 1.62 | Not run |
| Each stream remembers each site's rate, and samples twice a second | 1.56 | |
| Also a slower return from a parent that is no longer ahead | | 1.53, while profiled |
| Chosen: any stream follows a site that is ahead over an idle link; rates are shared by a server's streams; a detour stalls only after 1 s with nothing held | Not run | 1.29 |
| Also the closed window below | | 2.67, 1.32, 1.38 |
| Also the retry of an idle link below | | 1.33, 1.37 |

With the last rule the narrow link fetches the streams that are needed later, and site 2 takes those from site 3. Site 3 takes the current
streams from site 2. Both then receive 28 to 31 MB/s, live traffic included.

Simulated, with 14 sites on equal links of 2 MB/s, the changes of parent raised duplicate bytes from 1.9 to 5.3%. A new parent now
gets no credit for one round trip of the old one, which gave 1.6%. That merge took 10.0 s, against 9.4 s before. With 50 MB/s it took
2.2 s against 3.7 s, with no duplicates in either.

In the run of 2.67, one site's backlog fell at about the narrow link's rate until 30 s after the others had finished, which is how long a rate
is remembered. That run was not traced, and its first half overlapped a build. The inferred cause is that the wide link's rate was one stream's
share of it, and so below the narrow link's. An idle link is now tried again after 2 s. Two runs do not show that the fault is gone.

## What remains

- When all streams cover the same time, none is needed later, and the narrow link stays idle. Simulated, with two such streams: 1.41
  before and 1.40 after. With three equal links, where each site could fetch half: 2.07 and 2.11 before, 1.25 and 2.08 after.
- Three consecutive streams, from three servers over links of 2 and 1 MB/s, took 13.9 s in the simulator, where the wide link's limit
  is 12 s. So no scenario test shows the gain yet.
- Rotating the streams over the narrow link would cover these cases. Two sites must then swap parents at the same time without forming a cycle.
  It was not built.
- Fetching two ranges of one stream at once needs a log that accepts gaps. It was not built.
