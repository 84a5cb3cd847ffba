package io.meridel.cli.messaging;

import io.meridel.wire.client.Token;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** What {@code subscribe} reads from, and acknowledges to. It is thread-safe. */
interface MessageSource extends AutoCloseable {
  /** When a message counts as processed. */
  enum Acknowledgement {
    NEVER,
    AFTER_FLUSH,
    AFTER_COMMAND,
    BY_CURSOR
  }

  /** Flushes and acknowledges what is printed, with {@link Acknowledgement#AFTER_FLUSH}. */
  void acknowledgeFlushed() throws IOException;

  /** Acknowledges the line that had {@code cursor}, with {@link Acknowledgement#BY_CURSOR}. */
  void acknowledgeCursor(Token cursor);

  /** Returns whether a printed message awaits {@link #acknowledgeCursor}. */
  boolean awaitsCursors();

  /** Returns a future that completes with the last acknowledgement. */
  CompletableFuture<?> getConfirmation();

  /** Returns why the server cannot start after a cursor yet. */
  Optional<String> getWaitReason();

  @Override
  void close();

  /** Returns whether {@code future} is complete. Throws its failure, if it has one. */
  static boolean hasSucceeded(CompletableFuture<?> future)
      throws InterruptedException, ExecutionException {
    boolean done = future.isDone();
    if (done) {
      future.get();
    }
    return done;
  }
}
