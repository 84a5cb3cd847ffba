# client-13: subscribe --durable did not acknowledge at SIGTERM

## Symptom

Found by an independent tester of the client, a model. Up to 14 of 2,000 lines were repeated.

## Cause

The command had no shutdown hook.

## Fix

A hook stops the printer, and waits for the last acknowledgement.

## Cost

The exit takes up to 10 s if the output blocks or no server answers.

## Tests

`CommandLineTest.durableSubscriberAcknowledgesAllThatItPrintedBeforeASignal`. The reproduction on real processes has no repeat.
