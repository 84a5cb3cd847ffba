package io.meridel.cli.messaging;

import io.meridel.client.ClientOptions;
import io.meridel.client.FileOutbox;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import io.meridel.wire.client.Token;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code meridel publish}. */
@Command(
    name = "publish",
    description =
        "Publishes one message, or JSON Lines from standard input. Exits with 0 only if all were stored.")
public final class PublishCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--jsonl",
      description = "Read {\"subject\", \"payload\", \"headers\"?, \"after\"?, \"retain\"?} lines.")
  private boolean jsonLines;

  @Option(
      names = "--retain",
      description = "Make each message the retained value of its subject. An empty one deletes it.")
  private boolean retain;

  @Option(
      names = "--after",
      paramLabel = "TOKEN",
      description = "A token or cursor that the messages depend on. Repeatable.")
  private List<String> afterTokens = new ArrayList<>();

  @Option(
      names = "--timeout",
      defaultValue = "30s",
      paramLabel = "DURATION",
      description = "When a message's outcome is reported as unknown (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(
      names = "--outbox",
      paramLabel = "FILE",
      description =
          "Keep each message in FILE until it is stored. A later run first resends what FILE has,"
              + " and each message is delivered once.")
  private @Nullable Path outboxFile;

  @Option(
      names = "--discard",
      paramLabel = "ENTRY_ID",
      description = "Drop this message of the outbox if a server refuses it. Repeatable.")
  private List<String> discardedIds = new ArrayList<>();

  @Parameters(index = "0", arity = "0..1", paramLabel = "SUBJECT")
  private @Nullable String subject;

  @Parameters(index = "1", arity = "0..1", paramLabel = "PAYLOAD")
  private @Nullable String payload;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OutgoingMessage message = createArgumentMessage();
    List<Token> tokens =
        afterTokens.stream().map(text -> ArgumentText.parseToken("--after", text)).toList();
    // System.out would hide write errors.
    JsonLinesWriter writer = new JsonLinesWriter(new FileOutputStream(FileDescriptor.out));
    String failure;
    try (FileOutbox outbox = outboxFile == null ? null : FileOutbox.open(outboxFile)) {
      OutcomePrinter printer =
          new OutcomePrinter(writer, outbox == null ? 0 : outbox.getPendingCount());
      ClientOptions options =
          connection.createClientOptions().setPublishTimeout(timeout).setOverloadTimeout(timeout);
      MeridelClient client =
          MeridelClient.connect(
              outbox == null ? options : options.setOutbox(outbox).setOutboxListener(printer));
      try {
        tokens.forEach(client::includeToken);
        discardedIds.forEach(client::discardEntry);
        startPublishing(client, printer, message);
        failure = printer.awaitOutcomes(timeout, client::isConnected);
        if (failure == null) {
          // The outbox must record the last outcomes, or the next run reports them again.
          client.awaitOutcomes(timeout);
        }
      } finally {
        client.close(Duration.ZERO);
      }
      if (failure != null && outbox != null) {
        failure += "; %d messages remain in %s".formatted(outbox.getPendingCount(), outboxFile);
      }
    }
    if (failure != null) {
      throw new CommandException(failure);
    }
    return 0;
  }

  private void startPublishing(
      MeridelClient client, OutcomePrinter printer, @Nullable OutgoingMessage message)
      throws InterruptedException {
    if (message != null) {
      client.publish(retain ? message.withRetain() : message, printer.createCallback(0));
    } else if (jsonLines) {
      new JsonLinesPublisher(client, printer, retain).startReading(System.in);
      return;
    }
    printer.endInput(null);
  }

  private @Nullable OutgoingMessage createArgumentMessage() {
    if (outboxFile == null && !discardedIds.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "--discard requires --outbox");
    }
    if ((jsonLines || outboxFile != null) && subject == null) {
      return null;
    }
    if (subject == null || payload == null) {
      throw new ParameterException(
          spec.commandLine(), "expected SUBJECT and PAYLOAD, or --jsonl with neither");
    }
    return OutgoingMessage.of(
        ArgumentText.requireDecoded("SUBJECT", subject),
        ArgumentText.requireDecoded("PAYLOAD", payload).getBytes(StandardCharsets.UTF_8));
  }
}
