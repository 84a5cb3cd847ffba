# `subscribe --durable w | loader` acknowledged messages that the loader never processed

**How it showed.** A loader exited part-way through 1,000 messages. The next run lacked 44 of them.

**Cause.** The command acknowledged what it had flushed. A write to a pipe succeeds once the kernel has buffered it, and says nothing about the reader.

**Fix.** Only the reader knows what it has processed, so it must say so: by an exit code with `--exec`, or by returning cursors with `--ack stdin`. With a pipe or a socket as its output, the command refuses to start without one of these or `--ack flush`.
Asking the kernel for the pipe's unread bytes was rejected, since the reader's own buffer holds as much again.

**Cost.** A pipeline of 0.3.0 needs one more option.

**Test.** `CommandLineTest.durableSubscriberAcknowledgesOnlyWhatItsConsumerHasProcessed`.
