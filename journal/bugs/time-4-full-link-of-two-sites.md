# time-4: with two sites, admission never notices a full link (open)

## Symptom

A lead of an independent tester of liveness, a model. A bulk publisher offered more than the link between two sites carried. It was not throttled, the view
split, and light apps' messages were 15 s late at the other site.

## Cause

Admission follows the lower median of the lag over the view's sites. Of two sites that is always the publisher's own, which no link delays.

## Failed attempt

Taking the higher lag of two sites kept the light apps under 1 s. But that lag does not say whether the link or the other site is slow. With disks of up to 500 ms at the other
site, the healthy site's limit fell from 8 MB/s to 42 kB/s, and its own messages stalled. That is worse, so the change was undone. A fix needs a signal of the link's own queue.

## Tests

`DelayBoundScenarioTest.fullLinkBetweenTwoSitesThrottlesTheBulkPublisher` is expected to fail: all 200 light messages are over 1 s late.
`slowDisksOfOneOfTwoSitesDoNotThrottleTheOther` fails with the attempt.
