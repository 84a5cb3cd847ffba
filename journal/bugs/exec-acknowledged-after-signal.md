# `--exec` acknowledged a message whose command had failed after a signal

**Found by** the [independent check of 0.4.0](../check-of-0.4.0.md), in one of its four runs of that case.

**How it showed.** SIGTERM went to the process group of `subscribe --durable --exec`, as Ctrl-C sends SIGINT. The command died, and the next run did not get its message.

**Cause.** `EventPrinter` kept a failure only in the future that ends the subscription. If the shutdown hook completed that first, the failure was dropped, and the message counted as processed.

**Fix.** The failure has a field of its own.

**Test.** `CommandLineTest.durableSubscriberAcknowledgesOnlyWhatItsConsumerHasProcessed` has a command that signals its parent and then fails.
