package io.meridel.cli.messaging;

import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code meridel last-sequence}. */
@Command(
    name = "last-sequence",
    description = "Prints the highest sequence number that a named producer has stored, or 0.")
public final class LastSequenceCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--producer",
      required = true,
      paramLabel = "NAME",
      description = "The producer's name.")
  private String producer;

  @Option(
      names = "--timeout",
      defaultValue = "30s",
      paramLabel = "DURATION",
      description =
          "How long to wait for a server that is catching up (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Override
  public Integer call() throws InterruptedException {
    String name = ArgumentText.requireDecoded("--producer", producer);
    try (MeridelClient client =
        MeridelClient.connect(connection.createClientOptions().setPublishTimeout(timeout))) {
      spec.commandLine().getOut().println(client.getLastSequence(name).get());
      spec.commandLine().getOut().flush();
      return 0;
    } catch (ExecutionException e) {
      throw new CommandException(
          e.getCause() instanceof MeridelException failure
              ? String.valueOf(failure.getMessage())
              : "no server caught up within --timeout of " + timeout.toMillis() + " ms");
    }
  }
}
