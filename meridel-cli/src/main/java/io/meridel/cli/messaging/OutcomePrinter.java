package io.meridel.cli.messaging;

import io.meridel.client.OutboxListener;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one outcome for each message, in order: first for those that the outbox already had, and
 * then for the new ones. An outbox forgets a message only after its line is flushed.
 */
final class OutcomePrinter implements OutboxListener {
  private static final int MAX_EARLY_OUTCOMES = 1 << 16;

  private final JsonLinesWriter writer;
  private final long resentCount;

  /** The outcomes that wait for an earlier one, by index. Only refusals come early. */
  private final Map<Long, Line> earlyLines = new HashMap<>();

  private long nextIndex;
  private long printedCount;
  private long failureCount;
  private @Nullable String firstFailure;
  private boolean firstFailureHasLine;
  private @Nullable String refusalReason;
  private @Nullable IOException writeError;
  private long printedAtNanos;
  private boolean unflushed;
  private boolean inputEnded;
  private @Nullable Throwable inputError;

  /** {@code number} is the input's line number, or 0. */
  private record Line(long number, PublishOutcome outcome) {}

  OutcomePrinter(JsonLinesWriter writer, long resentCount) {
    this.writer = writer;
    this.resentCount = resentCount;
    this.nextIndex = resentCount;
  }

  /** Returns the callback of the next message. {@code lineNumber} is 0 for an argument. */
  synchronized Consumer<PublishOutcome> createCallback(long lineNumber)
      throws InterruptedException {
    while (earlyLines.size() >= MAX_EARLY_OUTCOMES) {
      wait();
    }
    long index = nextIndex++;
    return outcome -> addLine(index, new Line(lineNumber, outcome));
  }

  /** Ends the input, because of {@code error} unless that is null. */
  synchronized void endInput(@Nullable Throwable error) {
    inputEnded = true;
    inputError = error;
    notifyAll();
  }

  /**
   * Flushes the output until the input has ended and all outcomes are written. Resent messages are
   * unknown once none has had an outcome for {@code timeout}. Returns null if all were stored, and
   * otherwise a description of the failures.
   */
  synchronized @Nullable String awaitOutcomes(Duration timeout, BooleanSupplier connected)
      throws IOException, InterruptedException {
    printedAtNanos = System.nanoTime();
    while (true) {
      flushWriter();
      long remainingNanos = printedAtNanos + timeout.toNanos() - System.nanoTime();
      if (inputEnded && printedCount == nextIndex) {
        break;
      } else if (printedCount >= resentCount) {
        wait();
      } else if (remainingNanos > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } else {
        abandonResentMessages(connected.getAsBoolean() ? "timeout" : "disconnected");
      }
    }
    if (inputError != null) {
      throw new IOException("cannot read the input: " + inputError.getMessage(), inputError);
    }
    return failureCount == 0 || (printedCount == 1 && !firstFailureHasLine)
        ? firstFailure
        : "%d of %d messages are not confirmed as stored; first at %s"
            .formatted(failureCount, printedCount, firstFailure);
  }

  @Override
  public synchronized void onOutcome(OutgoingMessage message, PublishOutcome outcome) {
    refusalReason = null;
    if (printedCount < resentCount) {
      addLine(printedCount, new Line(0, outcome));
    }
  }

  @Override
  public synchronized void flushOutcomes() {
    try {
      flushWriter();
    } catch (IOException e) {
      writeError = e;
      notifyAll();
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void onRefused(String entryId, OutgoingMessage message, String reason) {
    refusalReason = reason;
    System.err.printf(
        "meridel: the message to %s is refused (%s). It stays in the outbox, and later ones wait"
            + " for it. To drop it, add --discard %s%n",
        message.subject(), reason, entryId);
  }

  @Override
  public void onError(IOException error) {
    System.err.println("meridel: " + error.getMessage());
  }

  private void abandonResentMessages(String defaultReason) {
    String reason = refusalReason == null ? defaultReason : refusalReason;
    Line line = new Line(0, new PublishOutcome.Unknown(reason, new CompletableFuture<>()));
    while (printedCount < resentCount) {
      addLine(printedCount, line);
    }
  }

  private synchronized void addLine(long index, Line line) {
    if (index > printedCount) {
      earlyLines.put(index, line);
      return;
    }
    if (!unflushed || !earlyLines.isEmpty()) {
      notifyAll();
    }
    unflushed = true;
    for (Line next = line; next != null; next = earlyLines.remove(++printedCount)) {
      printLine(next);
    }
  }

  private void printLine(Line line) {
    boolean resent = printedCount < resentCount;
    printedAtNanos = resent ? System.nanoTime() : 0;
    String description = describeFailure(line.outcome);
    if (description != null && failureCount++ == 0) {
      firstFailureHasLine = line.number > 0;
      firstFailure =
          (resent ? "a resent message: " : line.number > 0 ? "line " + line.number + ": " : "")
              + description;
    }
    try {
      if (writeError == null) {
        writer.writeOutcome(line.outcome, resent);
      }
    } catch (IOException e) {
      writeError = e;
    }
  }

  private void flushWriter() throws IOException {
    if (writeError != null) {
      throw writeError;
    }
    unflushed = false;
    writer.flush();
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
}
