# time-4: with two sites, admission never noticed a full link

## Symptom

A lead of an independent tester of liveness, a model. A bulk publisher offered more than the link between two sites carried. It was not throttled, the view
split, and light apps' messages were 15 s late at the other site.

## Cause

Admission follows the lower median of the lag over the view's sites. Of two sites that is always the publisher's own, which no link delays.

## Fix

With two sites the higher lag counts. A site is then throttled by its uplink, as it already was with three.

## Cost

In a view of two sites, a site that delivers slowly throttles the other site's heavy publishers, until it leaves the view.

## Test

`DelayBoundScenarioTest.fullLinkBetweenTwoSitesThrottlesTheBulkPublisher`. Without the fix, all 200 light messages are over 1 s late. It passes at seeds 1 to 4.
