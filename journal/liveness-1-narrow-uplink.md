# liveness-1: one site's narrow uplink throttled the other sites

## Symptom

Found by an independent tester of liveness, a model. A site that published more than its uplink carried got a quarter to a half of another
site's sends refused.

## Cause

A server reported one delivery lag, that of its slowest source. One slow source therefore raised the lag of every other site, and the median
over the sites could not filter it.

## Fix

A load report names the slowest source site, and has the lag of all other sources too. Only the named site's servers see the higher value.

## Cost

Two more fields in a load report. Two such sites at once still throttle everybody.

## Tests

`DelayBoundScenarioTest.narrowUplinkOfOneSiteThrottlesNoOtherSite`.

The reproduction passed with a third of its cores idle. With none idle it refused nothing, and failed on a p99 of 1.6 s.
