# K7: connected, reading subscribers were trimmed

## Symptom

Found by the project's own records. They ended with `cursor_trimmed` in overload and after a slow disk read.

## Cause

Protection ended for good after one half second with too little progress, even if the server was the cause, and at a lag of 30 s.

## Fix

A subscription is protected at any lag while its decaying average rate is at least half of the documented one.

Protecting it for as long as it waits for the server's disk was tried and undone. One slow read then blocked the sends at that server, which
`slowReadDoesNotBlockSendsAtItsServer` forbids. Such a wait now counts as a pause.

**Open:** a slower reader is still trimmed. A finite log must either end it or make every subscriber of its server wait for it. The latter breaks the
promise of 1 s, which `subscriberBelowMinimumRateIsTrimmedAndDelaysNoOther` checks, and gives that power to any user who may subscribe. The rate is relative to
the budget, so a very large log protects only by its size. A durable subscription makes the other choice, and needs a permission.

## Cost

A fast subscriber that stops can delay its server for some seconds in place of 0.5 s, if the log turns over in that time.

## Tests

`HistoryScenarioTest.overloadTrimsNoFastSubscriberThatPauses` and `replayThatIsMinutesBehindIsNotTrimmedWhileItReads`.
`subscriberThatReadsVerySlowlyIsNotTrimmed` is expected to fail.

## Why no rule keeps every promise

A reader that is slower than the sends falls behind without bound, and the log is finite. So the server must end it, or slow all deliveries to its rate, which
lets one slow listener delay every other. A persistent MQTT session now also has [spill files](K8-second-copy.md), up to their quota.
