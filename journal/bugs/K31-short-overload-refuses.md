# K31: admission refused load that 0.1.0 delivered

## Symptom

Found during development ([admission](../admission.md#thousands-of-apps-on-cold-servers)). On cold or nearly saturated servers, up to 39% of
the sends were refused as `overloaded`. A program that followed the manual of 0.1.0 then stopped publishing.

## Cause

By default the client refused its whole queue when a message had waited 2 s for admission. One delay spike closes admission for about that
long, so a passing delay became a refusal, which lasts until `resumePublishing()`.

## Fix

The overload timeout has no default. Messages wait in the client until the publish timeout, and `publish` blocks at a full buffer, as in
0.1.0. Servers admit the same bytes as before, so the collapse does not return. Three changes of the controller had not helped.

## Cost

In a lasting overload, messages are up to 30 s late before they are refused, unless the app sets the timeout. The load generator and the
audit use the default. Only their deliberate overloads (rate steps, floods and `fault-runs overload`) set 2 s, so those loads and limits are unchanged.

## Test

`PublishingTest.appThatKeepsPublishingWaitsForAdmissionByDefault`.
