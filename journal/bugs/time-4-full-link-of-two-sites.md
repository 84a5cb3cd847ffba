# time-4: with two sites, admission never noticed a full link

## Symptom

A lead of an independent tester of liveness, a model. A bulk publisher offered more than the link between two sites carried. It was not throttled, the view
split, and light apps' messages were 15 s late at the other site.

## Cause

Admission follows the lower median of the lag over the view's sites. Of two sites that is always the publisher's own, which no link delays.

## Failed attempt

Taking the higher lag of two sites kept the light apps under 1 s. But that lag does not say whether the link or the other site is slow. With disks of up to 500 ms at the other
site, the healthy site's limit fell from 8 MB/s to 42 kB/s, and its own messages stalled. That is worse, so the change was undone. A fix needs a signal of the link's own queue.

## Fix

Each server reports a link lag for the other site's messages: their lag at the last delivery in the stream that lags most, less eight of its queue delays and four of its syncs. A site has the lowest of its servers, so one slow
gateway throttles nobody. In a view of two sites it counts beside the median. A plain lag would also count the seconds that one large batch takes on a narrow link that is mostly idle.

With three or more sites nothing changes: publishers follow the links to about half of the other sites, and a site behind a narrower link leaves the view.

On real processes with 10 Mbit/s and 80 ms, a publisher offered 24 Mbit/s for 40 s. The view held, and the p99 of delivery at the other site was 1.9 s at the start and 0.6 to 1.2 s later (one run on 2 busy cores).

## Tests

`DelayBoundScenarioTest.fullLinkBetweenTwoSitesThrottlesTheBulkPublisher` failed before: all 200 light messages were over 1 s late.
`slowDisksOfOneOfTwoSitesDoNotThrottleTheOther` fails with the first attempt.

A link that drops packets needed [a further signal](../one-connection-on-slow-links.md#a-publisher-that-exceeds-the-link), and at 2 Mbit/s the view still splits.
