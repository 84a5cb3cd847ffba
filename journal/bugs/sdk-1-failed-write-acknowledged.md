# sdk-1: `subscribe --durable` acknowledged messages that it could not write

**Found by** an independent tester of the clients, a model.

**How it showed.** With text output to a full file system, the command acknowledged its messages and could exit with 0. The next run did not get them.

**Cause.** The JDK's encoder drops the bytes of a failed write, so the next flush succeeds. The failure was only reported through a future, which `--count`, the idle timeout or a signal may have completed.

**Fix.** `EventPrinter` keeps the failure, and every later flush throws it. An acknowledgement always follows a flush. The commands that print through `System.out`, such as `token` and `last-sequence`, hid write errors too, and now exit with 1.

**Cost.** A command whose reader closes the pipe early, as `head` does, exits with 1.

**Test.** `EventPrinterTest` and `CommandLineTest.commandWhoseOutputCannotBeWrittenFails`. The tester's script lost the messages of none of 12 subscriptions.
