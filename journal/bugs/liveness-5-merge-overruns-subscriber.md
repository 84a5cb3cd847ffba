# liveness-5: a merge overran a slow subscriber

## Symptom

Found by an independent tester of liveness, a model. A merge filled a subscriber's window at once, and the messages of its own site were
then a minute late.

## Cause

The client reported how long a processed event had waited. That shows only after the wait, when the merge has released minutes of work.

## Fix

`LagEstimator` also reports the wait that the queued messages will have at the listener's recent pace, when they arrive. A prediction is
capped at 900 ms, so that it slows the merge and never makes the server give the subscriber up.

## Cost

A client of 0.2.0 reports as before.

## Tests

`LagEstimatorTest`.

The reproduction passed with a quarter of its cores idle, where the site's messages were still up to 3.9 s late. With none idle it failed with 20 s.
