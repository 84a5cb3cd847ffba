package io.meridel.cli.messaging;

import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import io.meridel.wire.client.Token;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
    MeridelClient client = MeridelClient.connect(createClientOptions());
    String failure;
    try {
      tokens.forEach(client::includeToken);
      if (message == null) {
        failure = new JsonLinesPublisher(client, writer, retain).publishLines(System.in);
      } else {
        PublishOutcome outcome = client.publish(retain ? message.withRetain() : message).join();
        writer.writeOutcome(outcome);
        writer.flush();
        failure = JsonLinesPublisher.describeFailure(outcome);
      }
    } finally {
      client.close(Duration.ZERO);
    }
    if (failure != null) {
      throw new CommandException(failure);
    }
    return 0;
  }

  private @Nullable OutgoingMessage createArgumentMessage() {
    if (jsonLines && subject == null) {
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

  private ClientOptions createClientOptions() {
    return connection.createClientOptions().setPublishTimeout(timeout).setOverloadTimeout(timeout);
  }
}
