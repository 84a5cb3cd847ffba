# retained-2: the track-authority example dropped a hold

## Symptom

Found by an independent tester of the retained state, a model. After a split it lacked a renewed hold that every server kept, and printed no conflict.

## Cause

It applied each deletion to every value of the subject.

## Fix

It keeps each value with its id, and drops those that a state from after the message no longer has. The manual states the rule.

Comparing tokens was rejected: two messages that are accepted within milliseconds have ordered tokens and both stay, and a value with two copies can be replaced through the other one.

## Cost

A read of the state for each live message that meets a value, unless the last state covers it. See also [app-4](app-4-restarted-example-misses-conflict.md).

## Tests

`TrackAuthorityTest.keepsARenewalThatAConcurrentReleaseSpares`. In the reproduction on real processes all 3 instances agree with the servers.
