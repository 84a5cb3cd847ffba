package io.meridel.cli.messaging;

import io.meridel.command.CommandException;
import io.meridel.json.InvalidInputException;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads the cursors of {@code subscribe --ack stdin}, one on each line. */
final class CursorInput {
  private CursorInput() {}

  /**
   * Passes each cursor to {@code consumer} on another thread. The result completes at the end of
   * {@code input}, and fails at the first line that is no cursor.
   */
  static CompletableFuture<Void> startReading(InputStream input, Consumer<Token> consumer) {
    return CompletableFuture.runAsync(
        () -> readCursors(new LineReader(input, Token.MAX_TEXT_LENGTH), consumer),
        task -> Thread.ofPlatform().daemon().name("cursor-input").start(task));
  }

  private static void readCursors(LineReader reader, Consumer<Token> consumer) {
    try {
      for (ByteBuffer line = reader.readLine(); line != null; line = reader.readLine()) {
        consumer.accept(
            ArgumentText.parseToken(
                "line " + reader.getLineNumber() + " of the standard input is not a cursor",
                StandardCharsets.UTF_8.decode(line).toString()));
      }
    } catch (IOException | InvalidInputException | IllegalArgumentException e) {
      throw new CommandException(
          "line " + reader.getLineNumber() + " of the standard input: " + e.getMessage(), e);
    }
  }
}
