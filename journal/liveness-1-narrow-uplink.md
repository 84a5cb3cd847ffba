# liveness-1: one site's narrow uplink throttles the other sites (open)

## Symptom

Found by an independent tester of liveness, a model. A site that publishes more than its uplink carries gets a quarter to a half of another
site's sends refused.

## State

Reproduced in the simulator. No fix has been tried. Admission reads the delivery lag of the whole view, which the narrow site raises for
everybody.

## Tests

`DelayBoundScenarioTest.narrowUplinkOfOneSiteThrottlesNoOtherSite`, an expected failure.
