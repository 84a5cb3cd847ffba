package io.meridel.cli.messaging;

import io.meridel.client.Assignment;
import io.meridel.client.ClientSubscription;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.RetainedState;
import io.meridel.client.SubscriptionListener;
import io.meridel.client.View;
import io.meridel.command.TerminalText;
import io.meridel.wire.client.LostRange;
import io.meridel.wire.client.Token;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Prints a subscription's events until the message count is reached or an error occurs. */
final class EventPrinter implements SubscriptionListener {

  private final @Nullable JsonLinesWriter jsonWriter;
  private final Writer textWriter;
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
  private long remainingCount;
  private long lastEventNanos = System.nanoTime();
  private final boolean printsProgress;
  private boolean awaitsState;

  /** {@link #finished} does not show a failure that follows {@link #stop}. */
  private boolean commandFailed;

  /** A writer drops the bytes of a failed write, so no later flush may report success. */
  private @Nullable IOException outputFailure;

  /**
   * The cursor after the last event that was not discarded. A message builds its cursor on request.
   */
  private Supplier<@Nullable Token> lastCursor = () -> null;

  private @Nullable Message lastMessage;
  private @Nullable MessageCommand command;
  private @Nullable Consumer<Token> cursorListener;
  private Consumer<Message> messageListener = _ -> {};

  EventPrinter(OutputStream output, boolean jsonLines, boolean printsProgress, long messageCount)
      throws IOException {
    this.printsProgress = printsProgress;
    jsonWriter = jsonLines ? new JsonLinesWriter(output) : null;
    textWriter = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    remainingCount = messageCount;
    if (messageCount == 0) {
      finished.complete(true);
    }
  }

  /** Passes each message to {@code command} in place of the output. */
  synchronized void setCommand(MessageCommand command) {
    this.command = command;
  }

  /** {@code listener} gets each message for which {@link #printMessage} returns true. */
  synchronized void setMessageListener(Consumer<Message> listener) {
    messageListener = listener;
  }

  /** {@code listener} gets the cursor of each line, before that is written. */
  synchronized void setCursorListener(Consumer<Token> listener) {
    cursorListener = listener;
  }

  @Override
  public void onMessage(Message message) {
    printMessage(message, null);
  }

  /** Returns false if the message is discarded, or its output or command has failed. */
  synchronized boolean printMessage(Message message, @Nullable Assignment assignment) {
    if (finished.isDone()) {
      return false;
    }
    runOutput(
        () -> {
          if (command != null) {
            flushWriters();
            runCommand(command, message, assignment);
          } else if (jsonWriter != null) {
            reportCursor(message::getCursor);
            jsonWriter.writeMessage(message, assignment);
          } else {
            writeTextLine(
                message.getSubject()
                    + " "
                    + new String(message.getPayload(), StandardCharsets.UTF_8));
          }
        });
    if (commandFailed || finished.isCompletedExceptionally()) {
      return false;
    }
    lastMessage = message;
    lastCursor = message::getCursor;
    messageListener.accept(message);
    lastEventNanos = System.nanoTime();
    if (--remainingCount == 0) {
      finished.complete(true);
    }
    return true;
  }

  /** A revocation is also printed after the last message. */
  synchronized void printAssignment(boolean assigned, Assignment assignment) {
    runOutput(
        () -> {
          if (jsonWriter != null) {
            jsonWriter.writeAssignment(assigned, assignment);
          } else {
            writeTextLine(
                "# %s partition %d, epoch %d"
                    .formatted(
                        assigned ? "assigned" : "revoked",
                        assignment.getPartition(),
                        assignment.getEpoch()));
          }
          flushWriters();
        });
    lastEventNanos = System.nanoTime();
  }

  boolean isFinished() {
    return finished.isDone();
  }

  @Override
  public synchronized void onState(RetainedState state) {
    state.messages().forEach(this::onMessage);
    if (!finished.isDone()) {
      runOutput(
          () ->
              writeCursor("state", state.messages().size() + " retained messages", state.cursor()));
      restartIdleTimer();
    }
    awaitsState = false;
  }

  @Override
  public synchronized void onView(View view) {
    if (finished.isDone()) {
      return;
    }
    runOutput(
        () -> {
          if (jsonWriter != null) {
            reportCursor(view::cursor);
            jsonWriter.writeView(view);
          } else {
            writeTextLine(
                "# "
                    + (view.transitional() ? "transitional" : "regular")
                    + " view "
                    + view.id()
                    + " "
                    + view.members());
          }
        });
    lastEventNanos = System.nanoTime();
  }

  @Override
  public synchronized void onLost(LostRange range, Token cursor) {
    if (finished.isDone()) {
      return;
    }
    runOutput(
        () -> {
          if (jsonWriter != null) {
            reportCursor(() -> cursor);
            jsonWriter.writeLoss(range, cursor);
          } else {
            writeTextLine("# lost " + range);
          }
        });
    lastEventNanos = System.nanoTime();
  }

  @Override
  public synchronized void onGap(Token cursor) {
    runOutput(
        () -> {
          writeCursor("gap", "older messages were trimmed", cursor);
          flushWriters();
        });
  }

  @Override
  public synchronized void onProgress(Token cursor) {
    if (finished.isDone()) {
      return;
    }
    lastCursor = () -> cursor;
    if (printsProgress) {
      runOutput(() -> writeCursor("progress", cursor.toString(), cursor));
    }
  }

  @Override
  public void onWaiting(String reason) {
    System.err.println("waiting: " + reason);
  }

  @Override
  public synchronized void onDrained() {
    runOutput(this::flushWriters);
  }

  @Override
  public void onError(MeridelException error) {
    finished.completeExceptionally(error);
  }

  /**
   * Returns whether the count is reached, after waiting up to {@code timeout}. Throws the error.
   */
  boolean awaitFinished(Duration timeout) throws InterruptedException, ExecutionException {
    try {
      return finished.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      return false;
    }
  }

  /** Stops printing if no event has come for {@code timeout}, and returns whether it did. */
  synchronized boolean stopIfIdle(Duration timeout) {
    return isIdle(timeout) && finished.complete(false);
  }

  /** Discards all later events. It does not wait for the output or a command. */
  void stop() {
    finished.complete(true);
  }

  /** Returns whether no event has come for {@code timeout}. */
  synchronized boolean isIdle(Duration timeout) {
    return !awaitsState && System.nanoTime() - lastEventNanos >= timeout.toNanos();
  }

  /** The time that a large state takes to decode is not idle time. */
  synchronized void expectState() {
    awaitsState = true;
  }

  synchronized void restartIdleTimer() {
    lastEventNanos = System.nanoTime();
  }

  /** Flushes, and returns a cursor that covers no matching message that is not printed, or null. */
  synchronized @Nullable Token flushAndGetCursor(ClientSubscription subscription)
      throws IOException {
    flush();
    Token printed = lastCursor.get();
    if (finished.isDone()) {
      // The subscription's cursor also passes the messages that were discarded since.
      return printed;
    }
    return printed == null ? subscription.getCursor() : printed.join(subscription.getCursor());
  }

  /** Returns the cursor of the last printed message, or null. */
  synchronized @Nullable Token getMessageCursor() {
    return lastMessage == null ? null : lastMessage.getCursor();
  }

  /** Throws if this or any earlier write has failed. */
  synchronized void flush() throws IOException {
    runOutput(this::flushWriters);
    if (outputFailure != null) {
      throw outputFailure;
    }
  }

  /** Time spent blocked on the output is not idle time. */
  private void flushWriters() throws IOException {
    long startNanos = System.nanoTime();
    if (jsonWriter != null) {
      jsonWriter.flush();
    }
    textWriter.flush();
    lastEventNanos += System.nanoTime() - startNanos;
  }

  private void runCommand(
      MessageCommand command, Message message, @Nullable Assignment assignment) {
    try {
      command.run(message, assignment);
    } catch (IOException e) {
      commandFailed = true;
      finished.completeExceptionally(e);
    }
  }

  private void reportCursor(Supplier<Token> cursor) {
    if (cursorListener != null) {
      cursorListener.accept(cursor.get());
    }
  }

  private void writeCursor(String type, String text, Token cursor) throws IOException {
    if (jsonWriter != null) {
      reportCursor(() -> cursor);
      jsonWriter.writeCursor(type, cursor);
    } else {
      writeTextLine("# " + type + ": " + text);
    }
  }

  private void writeTextLine(String line) throws IOException {
    textWriter.write(TerminalText.escapeControlCharacters(line));
    textWriter.write('\n');
  }

  private void runOutput(OutputAction action) {
    try {
      action.run();
    } catch (IOException e) {
      outputFailure = new IOException("cannot write the output: " + e.getMessage(), e);
      finished.completeExceptionally(outputFailure);
    }
  }

  private interface OutputAction {
    void run() throws IOException;
  }
}
