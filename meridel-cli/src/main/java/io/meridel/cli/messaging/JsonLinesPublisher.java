package io.meridel.cli.messaging;

import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.json.InvalidInputException;
import io.meridel.json.JsonInput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Publishes input lines as one pipeline, on a thread of its own. */
final class JsonLinesPublisher {
  private final MeridelClient client;
  private final OutcomePrinter printer;
  private final boolean retainsByDefault;

  JsonLinesPublisher(MeridelClient client, OutcomePrinter printer, boolean retainsByDefault) {
    this.retainsByDefault = retainsByDefault;
    this.client = client;
    this.printer = printer;
  }

  void startReading(InputStream input) {
    Thread.ofPlatform().daemon().name("meridel-input").start(() -> readLines(input));
  }

  private void readLines(InputStream input) {
    try {
      publishLines(new LineReader(input, JsonInput.computeMaxTextBytes(client.getLimits())));
      printer.endInput(null);
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      printer.endInput(e);
    }
  }

  private void publishLines(LineReader reader) throws IOException, InterruptedException {
    MessageLineParser parser = new MessageLineParser(retainsByDefault);
    // A later line may depend on an invalid one, so it is refused like one behind a server's
    // refusal.
    PublishOutcome successorOutcome = null;
    while (true) {
      try {
        ByteBuffer line = reader.readLine();
        if (line == null) {
          return;
        } else if (successorOutcome != null) {
          printer.createCallback(reader.getLineNumber()).accept(successorOutcome);
        } else {
          OutgoingMessage message = parser.parseLine(line);
          client.publish(message, printer.createCallback(reader.getLineNumber()));
        }
      } catch (InvalidInputException e) {
        printer
            .createCallback(reader.getLineNumber())
            .accept(new PublishOutcome.Refused(e.getReason(), String.valueOf(e.getMessage())));
        if (successorOutcome == null) {
          successorOutcome =
              new PublishOutcome.Refused(
                  e.getReason(), "follows the refused line " + reader.getLineNumber());
        }
      }
    }
  }
}
