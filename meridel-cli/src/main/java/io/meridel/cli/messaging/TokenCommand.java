package io.meridel.cli.messaging;

import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.OutgoingMessage;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code meridel token}. */
@Command(
    name = "token",
    description =
        "Prints the causal past of a message that is decided now. An outbox keeps it for"
            + " publish --first-token.")
public final class TokenCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "SUBJECT",
      description = "The retained subjects that the messages delete.")
  private List<String> subjects = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    OutgoingMessage[] deletions =
        subjects.stream()
            .map(
                subject ->
                    OutgoingMessage.createDeletion(ArgumentText.requireDecoded("SUBJECT", subject)))
            .toArray(OutgoingMessage[]::new);
    try (MeridelClient client = MeridelClient.connect(connection.createClientOptions())) {
      spec.commandLine().getOut().println(client.captureToken(deletions).get());
      spec.commandLine().getOut().flush();
      return 0;
    } catch (ExecutionException e) {
      throw new CommandException(
          e.getCause() instanceof MeridelException failure
              ? String.valueOf(failure.getMessage())
              : "no server answered in time");
    }
  }
}
