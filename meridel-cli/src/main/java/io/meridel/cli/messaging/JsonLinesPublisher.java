package io.meridel.cli.messaging;

import io.meridel.client.MeridelClient;
import io.meridel.client.PublishOutcome;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Publishes input lines as one pipeline, and writes one outcome for each, in order. */
final class JsonLinesPublisher {
  private static final int MAX_PENDING_LINES = 1 << 16;

  /** The length of the longest JSON escape of one byte. */
  private static final int MAX_ESCAPE_BYTES = 6;

  private final MeridelClient client;
  private final JsonLinesWriter writer;
  private final boolean retainsByDefault;

  private final BlockingQueue<PendingLine> pendingLines =
      new ArrayBlockingQueue<>(MAX_PENDING_LINES);
  private volatile @Nullable Throwable readFailure;

  JsonLinesPublisher(MeridelClient client, JsonLinesWriter writer, boolean retainsByDefault) {

    this.retainsByDefault = retainsByDefault;
    this.client = client;
    this.writer = writer;
  }

  /** Returns null if all lines were stored, and otherwise a description of the failures. */
  @Nullable String publishLines(InputStream input) throws IOException, InterruptedException {
    Thread.ofPlatform().daemon().name("meridel-input").start(() -> readLines(input));
    long lineCount = 0;
    long failureCount = 0;
    String firstFailure = null;
    while (true) {
      if (pendingLines.isEmpty()) {
        writer.flush();
      }
      PendingLine line = pendingLines.take();
      CompletableFuture<PublishOutcome> future = line.outcome();
      if (future == null) {
        break;
      }
      if (!future.isDone()) {
        writer.flush();
      }
      PublishOutcome outcome = future.join();
      String failure = describeFailure(outcome);
      if (failure != null && failureCount++ == 0) {
        firstFailure = "line " + line.number() + ": " + failure;
      }
      writer.writeOutcome(outcome);
      lineCount++;
    }
    writer.flush();
    if (readFailure != null) {
      throw new IOException("cannot read the input: " + readFailure.getMessage(), readFailure);
    }
    return failureCount == 0
        ? null
        : failureCount
            + " of "
            + lineCount
            + " messages are not confirmed as stored; first at "
            + firstFailure;
  }

  /** Returns null for a stored message. */
  static @Nullable String describeFailure(PublishOutcome outcome) {
    return switch (outcome) {
      case PublishOutcome.Stored _ -> null;
      case PublishOutcome.Refused refused ->
          "refused (" + refused.reason() + "): " + refused.detail();
      case PublishOutcome.Unknown unknown ->
          "outcome unknown (" + unknown.reason() + "); the message may still be delivered";
    };
  }

  private void readLines(InputStream input) {
    try {
      try {
        enqueueLines(
            new LineReader(input, MAX_ESCAPE_BYTES * client.getLimits().computeMaxBlockBytes()));
      } catch (IOException | RuntimeException | Error e) {
        readFailure = e;
      }
      pendingLines.put(new PendingLine(0, null));
    } catch (InterruptedException e) {
      throw new IllegalStateException("the input thread was interrupted", e);
    }
  }

  private void enqueueLines(LineReader reader) throws IOException, InterruptedException {
    MessageLineParser parser = new MessageLineParser(retainsByDefault);
    // A later line may depend on an invalid one, so it is refused like one behind a server's
    // refusal.
    CompletableFuture<PublishOutcome> successorOutcome = null;
    while (true) {
      CompletableFuture<PublishOutcome> outcome;
      try {
        ByteBuffer line = reader.readLine();
        if (line == null) {
          return;
        }
        outcome =
            successorOutcome != null ? successorOutcome : client.publish(parser.parseLine(line));
      } catch (InvalidLineException e) {
        outcome = createRefusal(e.getReason(), String.valueOf(e.getMessage()));
        if (successorOutcome == null) {
          successorOutcome =
              createRefusal(e.getReason(), "follows the refused line " + reader.getLineNumber());
        }
      }
      pendingLines.put(new PendingLine(reader.getLineNumber(), outcome));
    }
  }

  private static CompletableFuture<PublishOutcome> createRefusal(String reason, String detail) {
    return CompletableFuture.completedFuture(new PublishOutcome.Refused(reason, detail));
  }

  /** A null outcome marks the end of the input. */
  private record PendingLine(long number, @Nullable CompletableFuture<PublishOutcome> outcome) {}
}
