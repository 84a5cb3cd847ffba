# liveness-1: one site's narrow uplink throttled and delayed the other sites

## Symptom

Found by an independent tester of liveness, a model. A site that published more than its uplink carried got a quarter to a half of another
site's sends refused, and messages between the other sites were up to 6 s late.

## Causes

- A server reported one delivery lag, that of its slowest source. One slow source therefore raised the lag of every other site, and the
  median over the sites could not filter it. For 2 s after any short queue delay, that lag also counted as a busy processor.
- The narrow site's stream reaches two sites at different times, and the messages of the earlier one depend on it. The later one should then
  fetch from the earlier one. But the timeout of a move doubles until a server has caught up, which it never does here. Once the narrow site
  has left the view its stream is backlog, which does not leave a parent that is ahead.

## Fix

A load report lists each source that lags by over 150 ms, and a site is throttled by the lag of its own messages. Another source's lag
counts as a busy processor only while the queue exists.

When a live batch has waited 100 ms and a round trip for another stream, the gateway fetches that stream from the batch's site. This move
has no backoff, and does not wait for the batches that are in flight on the narrow link.

## Failed attempts

| Attempt | Result |
|---|---|
| Leave out only the slowest source | Two narrow sites throttled all, and the reproduction failed 4 of 6 runs on its p99. |
| Never count another source's lag as a busy processor | The view of `AdmissionScenarioTest` split at the start of an overload, in 4 of 5 seeds. |
| Keep the new parent for 5 s | No better in five simulated cases |

## Cost

A load report grows by about 15 bytes for each slow source. The batches in flight on the narrow link arrive twice.

## Tests

`DelayBoundScenarioTest`: `narrowUplinkOfOneSiteThrottlesNoOtherSite`, `narrowUplinksOfTwoSitesThrottleNoOtherSite` and
`unequalLinksOfOneSiteDelayNothingBetweenTheOthers`.
