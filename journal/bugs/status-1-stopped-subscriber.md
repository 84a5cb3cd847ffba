# status-1: a stopped subscriber showed no lag

## Symptom

Found by an independent tester of the status page, a model. After SIGSTOP its lag stayed under 100 ms for 14 to 25 s, and throughout on a
quiet subject.

## Cause

`SubscriptionLag` counted what the connection took, and a stopped process's socket keeps taking.

## Fix

A native client must ping every 5 s. Once a ping is overdue, the lag is the age of the first message after its last input.

## Cost

The first 5 s still show no lag. An MQTT client shows lag only when its window or socket is full.

## Tests

`SubscriptionLagTest.lagGrowsFromTheStopOfTheSubscriber`.
