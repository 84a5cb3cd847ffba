# K23: one durable subscription that never acknowledges stops servers

## Symptom

Found by the project's own records. The default user can fill a log in this way.

## Cause

A finite log cannot keep every unacknowledged message and go on. Promise P9 refuses sends then, so `app` gets no default limit.

## Fix

The operator's remedies now work on full servers: running the app ([client-8](client-8-full-server-locks-out.md)), a limit ([client-12](client-12-limit-on-full-server.md)) and the deletion.

The rest has no fix. The unacknowledged messages grow without bound, an abandoned subscription looks like one whose app returns tomorrow, and the disks are finite.
So either messages are dropped, which a limit permits, or sends are refused.

## Cost

With the [second copy](K8-second-copy.md), it fills two servers.

## Tests

`DurableFailureScenarioTest.fullServerThatRestartsLetsItsAppAcknowledge` and `limitEndsTheCopiesOnFullServers`. `abandonedSubscriptionStopsNoServer` is expected to fail.
