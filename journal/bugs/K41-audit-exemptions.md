# K41: the audit's exemptions could hide a broken promise

## Symptom

Found during development. Once any log was trimmed, the audit accepted `cursor_trimmed` from every subscriber that moves, and the loss of every
moving MQTT session. One wipe excused a trimmed durable subscription. `P6` applied to only 58% of the deliveries.

## Cause

The record does not name the server of a moving subscriber, so `TrimmingRule` was not applied to it. The excuse for durable subscriptions
predated their [second copy](K8-second-copy.md). The 58% counted deliveries across cuts, to which P6 does not apply.

## Fix

A moving subscriber may be trimmed only if the rule permits it at some server: it lags by half of the unpinned budget, or that server was wiped after
its oldest unread message was sent. A durable subscription may be trimmed only if two servers were wiped since then. The record does not say whether those had its copies. The share of `P6` counts the deliveries
within the sender's component.

The 10 s after each fault stay exempt, for its own servers and links only. [Verification](../../docs/verification.md) lists the other exemptions.

## Tests

`PlantedLoadViolationTest`: `detectsTrimmedMovingSubscriberWithoutLag` and `detectsTrimmedDurableSubscriberAfterWipeOfOneCopy`.
