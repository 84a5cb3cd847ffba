package io.meridel.cli.messaging;

import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code meridel retained}. */
@Command(
    name = "retained",
    description = "Lists and deletes retained messages.",
    subcommands = {RetainedCommand.ListCommand.class, RetainedCommand.DeleteCommand.class})
public final class RetainedCommand {
  private RetainedCommand() {}

  @Command(name = "list", description = "Prints the retained messages in causal order.")
  static final class ListCommand implements Callable<Integer> {
    @Mixin private ConnectionOptions connection;

    @Option(names = "--jsonl", description = "Write one JSON object for each message.")
    private boolean jsonLines;

    @Parameters(
        paramLabel = "FILTER",
        description = "Filters with the wildcards + and # (default: all subjects).")
    private List<String> filters = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
      // System.out would hide write errors, such as a closed pipe.
      EventPrinter printer =
          new EventPrinter(
              new FileOutputStream(FileDescriptor.out), jsonLines, false, Long.MAX_VALUE);
      try (MeridelClient client = MeridelClient.connect(connection.createClientOptions())) {
        printer.onState(client.getRetainedState(decodeArguments("FILTER", filters)));
      }
      // Throws the error of a write, if there was one.
      printer.awaitFinished(Duration.ZERO);
      printer.flush();
      return 0;
    }
  }

  @Command(
      name = "delete",
      description =
          "Deletes the retained messages that match. One that is published concurrently stays.")
  static final class DeleteCommand implements Callable<Integer> {
    @Mixin private ConnectionOptions connection;

    @Parameters(
        arity = "1..*",
        paramLabel = "FILTER",
        description = "Subjects, or filters with the wildcards + and #.")
    private List<String> filters = new ArrayList<>();

    @Override
    public Integer call() {
      try (MeridelClient client = MeridelClient.connect(connection.createClientOptions())) {
        List<CompletableFuture<PublishOutcome>> outcomes =
            client.getRetainedState(decodeArguments("FILTER", filters)).messages().stream()
                .map(message -> message.getSubject())
                .distinct()
                .map(subject -> client.publish(OutgoingMessage.createDeletion(subject)))
                .toList();
        for (int index = 0; index < outcomes.size(); index++) {
          String failure = OutcomePrinter.describeFailure(outcomes.get(index).join());
          if (failure != null) {
            throw new CommandException(
                "deleted " + index + " of " + outcomes.size() + " subjects; then " + failure);
          }
        }
        System.out.println("deleted " + outcomes.size() + " subjects");
        return 0;
      }
    }
  }

  private static String[] decodeArguments(String label, List<String> arguments) {
    return arguments.stream()
        .map(text -> ArgumentText.requireDecoded(label, text))
        .toArray(String[]::new);
  }
}
